//! Free ports on loopback.

use anyhow::{Result, ensure};
use wulan_lab::{check_free_ports, create_port_range, is_port_free};

/// Below the ports that the kernel gives to outgoing connections, which could take one over
/// between two runs.
const PORT_RANGE: std::ops::Range<u16> = 10_000..32_000;

/// Returns `count` free ports, which start at `base_port` if that is given.
pub fn select_ports(base_port: Option<u16>, count: usize) -> Result<Vec<u16>> {
    if let Some(base_port) = base_port {
        let ports = create_port_range(base_port, count.try_into()?)?;
        return check_free_ports(ports.clone()).map(|()| ports.collect());
    }
    let first_port = rand::random_range(PORT_RANGE);
    let ports = (first_port..PORT_RANGE.end).chain(PORT_RANGE.start..first_port);
    let ports: Vec<_> = ports.filter(|&port| is_port_free(port)).take(count).collect();
    ensure!(ports.len() == count, "fewer than {count} loopback ports in {PORT_RANGE:?} are free");
    Ok(ports)
}
