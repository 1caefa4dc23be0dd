//! The banks' sample BICs, and their gateways.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tokio::net::TcpStream;
use tokio::process::Command;
use wulan_lab::is_port_free;
use wulan_types::{AccountId, AgentId, BankId};

use super::get_home_directory;
use super::ports::select_ports;
use super::process::ChildProcess;

const FIRST_BICS: [&str; 4] = ["AAAADEFF", "BBBBFRPP", "CCCCNL2A", "DDDDITMM"];
const SETTLEMENT_ACCOUNT: u32 = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Gateway {
    pub url: String,
    pub process_id: Option<u32>,
}

/// Gives each bank a BIC, such as `AAAADEFF` for bank 0 and `B004DEFF` for bank 4.
pub fn create_agents(bank_count: usize) -> Result<BTreeMap<AgentId, AccountId>> {
    let create_agent = |index: usize| {
        let bic =
            FIRST_BICS.get(index).map_or_else(|| format!("B{index:03}DEFF"), |&bic| bic.into());
        Ok((
            AgentId::from_bic(&bic)?,
            AccountId { bank: BankId(index.try_into()?), number: SETTLEMENT_ACCOUNT },
        ))
    };
    (0..bank_count).map(create_agent).collect()
}

/// Returns once each gateway listens or has ended. It keeps its port of the previous run if that is free.
pub async fn start_gateways(
    directory: &Path,
    bank_count: usize,
    processes: &mut Vec<ChildProcess>,
) -> Result<Vec<Gateway>> {
    let mut gateways = Vec::new();
    for bank in 0..bank_count {
        let home_directory = get_home_directory(directory, bank);
        let port_path = home_directory.join("gateway.port");
        let port = match std::fs::read_to_string(&port_path)
            .ok()
            .and_then(|text| text.trim().parse().ok())
        {
            Some(port) if is_port_free(port) => port,
            _ => select_ports(None, 1)?[0],
        };
        // A full disk must not keep the cluster from answering reads.
        _ = std::fs::write(port_path, format!("{port}\n"));
        let (address, mut command) =
            (SocketAddr::from((Ipv4Addr::LOCALHOST, port)), Command::new(std::env::current_exe()?));
        command.args(["gateway", "--without-tls", "--listen", &address.to_string()]);
        command.arg("--genesis").arg(directory.join("genesis.json"));
        command.arg("--key").arg(home_directory.join("terminal.key"));
        for name in ["WULAN_REPLICA", "WULAN_READING_KEY", "WULAN_TAG_KEY"] {
            command.env_remove(name);
        }
        let mut process = ChildProcess::spawn_logged(command, "gateway", &home_directory)?;
        while TcpStream::connect(address).await.is_err() && process.child.try_wait()?.is_none() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        gateways.push(Gateway { url: format!("http://{address}"), process_id: process.child.id() });
        processes.push(process);
    }
    Ok(gateways)
}
