//! What one host contributes to the summary of a run.

use std::io::{BufWriter, Read};

use anyhow::{Result, bail};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};
use wulan_types::{Digest, Genesis};

use crate::checker::witness::Witness;
use crate::checker::{ViolationKind, check_host};
use crate::records::{Observations, RecordStream, ReplicaHistory, RequestRecord, RunDescription};
use crate::statistics::LoadStatistics;

/// The largest encoded host summary.
pub const MAX_HOST_SUMMARY_BYTES: usize = 1_000_000;
const MAX_PRECISION_STEPS: usize = 8;

/// The checked and condensed history of one host.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct HostSummary {
    pub run: RunDescription,
    pub cluster_id: Digest,
    pub host_index: usize,
    pub witness: Witness,
    pub statistics: LoadStatistics,
    pub observations: Observations,
}

impl HostSummary {
    /// Checks one host's history. A simulation is one host with index 0.
    pub fn new(
        run: &RunDescription,
        genesis: &Genesis,
        host_index: usize,
        replicas: Vec<ReplicaHistory>,
        requests: Vec<RecordStream<RequestRecord>>,
        observations: Observations,
    ) -> Self {
        let (mut witness, statistics) = check_host(run, genesis, replicas, requests);
        for failure in &observations.failures {
            witness.violations.add_violation(ViolationKind::RunFailure, || failure.clone());
        }
        let cluster_id = genesis.compute_cluster_id();
        Self { run: run.clone(), cluster_id, host_index, witness, statistics, observations }
    }

    /// Returns gzipped JSON of at most `max_bytes`, with as much precision as fits.
    pub fn encode_within(&self, max_bytes: usize) -> Result<Vec<u8>> {
        let mut summary = self.clone();
        let mut step_count = 0;
        while step_count < MAX_PRECISION_STEPS {
            let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
            serde_json::to_writer(BufWriter::new(&mut encoder), &summary)?;
            let bytes = encoder.finish()?;
            if bytes.len() <= max_bytes {
                return Ok(bytes);
            }
            // The traces go first, so that they never weaken the check.
            if !summary.statistics.traces.halve_samples() {
                summary.witness.reduce_precision();
                summary.statistics.reduce_precision();
                step_count += 1;
            }
        }
        bail!("the host summary exceeds {max_bytes} bytes at its lowest precision")
    }

    /// Decodes the output of [`Self::encode_within`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut json = Vec::new();
        GzDecoder::new(bytes).read_to_end(&mut json)?;
        let summary: Self = serde_json::from_slice(&json)?;
        summary.run.scenario.validate_contents()?;
        Ok(summary)
    }
}
