//! The `lab` subcommands.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;

use crate::comparison::{CompareArguments, RegretArguments, run_comparison, run_regrets};
use crate::run::{ReportArguments, RunArguments, run_report, run_scenario};
use crate::simulation::{SimulateArguments, run_simulate};

/// A subcommand of `wulan lab`.
#[derive(Debug, clap::Subcommand)]
pub enum LabCommand {
    /// Run a scenario with real processes, on one machine or several, and check its history
    Run(Box<RunArguments>),
    /// Merge the host summaries of a run, and check them against each other
    Report(ReportArguments),
    /// Run a scenario, or randomly sampled ones, in the deterministic simulator
    Simulate(Box<SimulateArguments>),
    /// Compare policies and fixed protocols on one scenario
    Compare(Box<CompareArguments>),
    /// Simulate scenarios under several policies, and print each one's ratio to the best fixed protocol
    Regrets(RegretArguments),
    /// A load process of `lab run`
    #[command(hide = true)]
    Load { plan_file: PathBuf },
    /// A replica of `lab run` that lies as its faults file says
    #[command(hide = true)]
    Replica {
        #[arg(long)]
        home: PathBuf,
        #[arg(long)]
        faults_file: PathBuf,
    },
}

/// Runs `command`. A failed check is an exit code, not an error.
pub fn run_lab_command(command: LabCommand) -> Result<ExitCode> {
    match command {
        LabCommand::Run(arguments) => run_scenario(&arguments),
        LabCommand::Report(arguments) => run_report(&arguments),
        LabCommand::Simulate(arguments) => run_simulate(*arguments),
        LabCommand::Compare(arguments) => run_comparison(&arguments),
        LabCommand::Regrets(arguments) => run_regrets(&arguments),
        LabCommand::Load { plan_file } => {
            crate::load::run_load(&plan_file).map(|()| ExitCode::SUCCESS)
        }
        LabCommand::Replica { home, faults_file } => {
            crate::byzantine::run_byzantine_replica(&home, &faults_file).map(|()| ExitCode::SUCCESS)
        }
    }
}
