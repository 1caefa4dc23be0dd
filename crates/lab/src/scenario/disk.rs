//! The faults of a replica's disk.

use wulan_storage::file_system::DiskConditions;

use super::{Fault, FaultKind, convert_milliseconds};

/// Returns the longest delay and the longest stall among `faults`.
pub fn combine_disk_faults<'a>(faults: impl Iterator<Item = &'a Fault>) -> DiskConditions {
    let mut conditions = DiskConditions::default();
    for fault in faults {
        let duration = match fault.kind {
            FaultKind::SlowDisk => &mut conditions.delay_us,
            FaultKind::StalledDisk => &mut conditions.stall_us,
            _ => continue,
        };
        *duration = fault.delay_ms.map_or(0, convert_milliseconds).max(*duration);
    }
    conditions
}
