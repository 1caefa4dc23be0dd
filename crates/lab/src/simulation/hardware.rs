//! The limits of the simulated machines.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wulan_replica::{PeerMessage, Priority, TransferResponse};
use wulan_types::{Micros, ReplicaId};

/// The part of a batch or a forward that does not grow with its requests.
const MESSAGE_HEADER_BYTES: usize = 200;
/// The size of the packets that `packets_per_s` counts.
const STANDARD_PACKET_BYTES: usize = 1_450;

/// One machine type, as `--hardware` reads it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Hardware {
    /// All but one can verify signatures.
    pub core_count: u64,
    /// What the kernel and other programs use of them.
    pub foreign_millicores: u64,
    /// A thread's wait for a core on a fully used machine, as a multiple of its running time. Above
    /// 0, the replica also gets scheduler statistics, and an iteration's outputs leave at its end.
    pub run_queue_ratio: f64,
    /// The time to execute, log and answer one request.
    pub entry_cost_us: f64,
    /// The core thread's time for each request in a peer's batch.
    pub ordering_cost_us: f64,
    /// Its time to admit, route and seal a terminal's request, if it is not `event_cost_us`.
    pub admission_cost_us: f64,
    /// Its time to handle one event, and to encode one message.
    pub event_cost_us: Micros,
    pub send_cost_us: Micros,
    pub signature_cost_us: f64,
    /// The links' time for each packet that they receive, and for one that they send.
    pub packet_cost_us: Micros,
    pub packet_bytes: usize,
    /// The 1,450-byte packets that a machine can send and receive together.
    pub packets_per_s: Option<u32>,
    /// Against that limit, each packet costs as much as this many more bytes.
    pub packet_cost_bytes: usize,
    /// What the two machines add to the delay of each message.
    pub hop_delay_us: Micros,
    /// The mean error of a measured round trip. The two ends of a link have different errors.
    pub round_trip_noise_us: Micros,
    /// The mean scheduling delay of an idle machine, which its messages and verifications share
    /// for a few milliseconds at a time. It grows as 1 / (1 - utilisation of `packets_per_s`).
    pub jitter_us: Micros,
    /// Whether the links' rate controller runs. Otherwise a sender knows its exact capacity.
    pub has_rate_control: bool,
    /// The mean duration of a sync, if it is not the plan's.
    pub sync_us: Option<Micros>,
    /// What every third machine adds to each sync.
    pub slow_disk_us: Micros,
    /// What this machine adds to each sync.
    pub extra_sync_us: Micros,
    /// How many requests each simulated one stands for in CPU time, bytes and packets.
    pub request_weight: f64,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            core_count: 4,
            foreign_millicores: 0,
            run_queue_ratio: 0.0,
            entry_cost_us: 7.0,
            ordering_cost_us: 0.0,
            admission_cost_us: 0.0,
            event_cost_us: 2,
            send_cost_us: 0,
            signature_cost_us: 12.0,
            packet_cost_us: 5,
            packet_bytes: STANDARD_PACKET_BYTES,
            packets_per_s: None,
            packet_cost_bytes: 0,
            hop_delay_us: 0,
            round_trip_noise_us: 0,
            jitter_us: 0,
            has_rate_control: false,
            sync_us: None,
            slow_disk_us: 0,
            extra_sync_us: 0,
            request_weight: 1.0,
        }
    }
}

/// The machines of a cluster: the contents of a `--hardware` file.
#[derive(Debug, Clone, Default)]
pub struct ClusterHardware {
    pub common: Hardware,
    /// The members whose machines differ.
    pub members: BTreeMap<ReplicaId, Hardware>,
}

#[derive(Deserialize)]
struct HardwareFile {
    #[serde(default, rename = "member")]
    members: Vec<MemberTable>,
    #[serde(flatten)]
    keys: toml::Table,
}

#[derive(Deserialize)]
struct MemberTable {
    replicas: Vec<ReplicaId>,
    #[serde(flatten)]
    keys: toml::Table,
}

impl ClusterHardware {
    /// Reads a TOML file, if any. A run at `rate_scale` then has the costs of the unscaled rates.
    pub fn read_file(path: Option<&Path>, rate_scale: f64) -> Result<Self> {
        let Some(path) = path else { return Ok(Self::default()) };
        let parse_file = || Self::parse_toml(&std::fs::read_to_string(path)?, rate_scale);
        parse_file().with_context(|| format!("cannot load hardware {}", path.display()))
    }

    /// Parses and validates the text of such a file.
    pub fn parse_toml(text: &str, rate_scale: f64) -> Result<Self> {
        let file: HardwareFile = toml::from_str(text)?;
        let merge_keys = |overrides: &toml::Table| {
            let mut keys = file.keys.clone();
            keys.extend(overrides.clone());
            let mut hardware: Hardware = keys.try_into()?;
            hardware.request_weight /= rate_scale;
            hardware.validate_contents().map(|()| hardware)
        };
        let mut members = BTreeMap::new();
        for MemberTable { replicas, keys } in &file.members {
            for key in ["request_weight", "packet_bytes", "has_rate_control", "sync_us"] {
                ensure!(!keys.contains_key(key), "{key} cannot differ in a [[member]]");
            }
            for &replica in replicas {
                let previous = members.insert(replica, merge_keys(keys)?);
                ensure!(previous.is_none(), "replica index {replica} appears twice");
            }
        }
        Ok(Self { common: merge_keys(&toml::Table::new())?, members })
    }
}

impl Hardware {
    pub(super) fn validate_contents(&self) -> Result<()> {
        let Self { core_count, packet_bytes, request_weight, .. } = *self;
        ensure!(core_count >= 2, "core_count is {core_count}, expected at least 2");
        ensure!(packet_bytes > 0, "packet_bytes is 0, expected at least 1");
        ensure!(self.packets_per_s != Some(0), "packets_per_s is 0, expected at least 1");
        ensure!(
            (1e-6..=1e6).contains(&request_weight),
            "request_weight is {request_weight}, expected 0.000001 to 1000000"
        );
        for (key, value) in [
            ("run_queue_ratio", self.run_queue_ratio),
            ("entry_cost_us", self.entry_cost_us),
            ("ordering_cost_us", self.ordering_cost_us),
            ("admission_cost_us", self.admission_cost_us),
            ("signature_cost_us", self.signature_cost_us),
        ] {
            ensure!((0.0..=1e6).contains(&value), "{key} is {value}, expected 0 to 1000000");
        }
        Ok(())
    }

    pub(super) fn has_scheduler(&self) -> bool {
        self.run_queue_ratio > 0.0
    }

    /// Returns the bytes that `message` stands for.
    pub(super) fn count_bytes(&self, message: &PeerMessage) -> f64 {
        let length = borsh::object_length(message).unwrap_or(0);
        let has_requests = match message {
            PeerMessage::Batch(batch) => !batch.requests.is_empty(),
            PeerMessage::TransferResponse {
                response: TransferResponse::Metadata(blocks), ..
            } => blocks.iter().any(|metadata| metadata.results.is_some()),
            _ => message.get_priority() != Priority::Control,
        };
        let request_bytes =
            if has_requests { length.saturating_sub(MESSAGE_HEADER_BYTES) } else { 0 };
        length as f64 + request_bytes as f64 * (self.request_weight - 1.0)
    }

    /// Returns the packets that carry `message`. Only batches are both large and frequent.
    pub(super) fn count_packets(&self, message: &PeerMessage) -> u64 {
        match message {
            PeerMessage::Batch(batch) if !batch.requests.is_empty() => {
                let byte_count = batch.get_bytes().len() as f64 * self.request_weight;
                (byte_count / self.packet_bytes as f64).ceil() as u64
            }
            _ => 1,
        }
    }

    /// Returns the microseconds for which `packet_count` packets occupy a machine's interface.
    pub(super) fn compute_packet_time(&self, packet_count: f64, byte_count: f64) -> f64 {
        let Some(packets_per_s) = self.packets_per_s else { return 0.0 };
        let cost_bytes = packet_count * self.packet_cost_bytes as f64 + byte_count;
        let standard_count = cost_bytes / (self.packet_cost_bytes + STANDARD_PACKET_BYTES) as f64;
        standard_count * 1e6 / f64::from(packets_per_s)
    }
}
