//! Periodic measurements for the core, and the polling of the link conditions file.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use wulan_network::LinkConditions;
use wulan_replica::Event;
use wulan_storage::Storage;
use wulan_storage::file_system::DiskConditions;
use wulan_types::{Environment, MILLISECOND, Micros, ThreadLoad};

use super::cpu::{CpuMeter, ThreadMeter};
use crate::activity::Activity;
use crate::archive::ArchiveLink;
use crate::clock::Clock;
use crate::inbox::Inbox;
use crate::peers::Peers;
use crate::terminals::SessionRegistry;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The kernel counts CPU time in ticks of 10 ms, so a reading needs several intervals.
const SAMPLES_PER_CPU_READING: u64 = 4;
const SAMPLES_PER_LOG_LINE: u64 = 20;
const LOGGED_QUEUE_DELAY: Micros = 30 * MILLISECOND;
const CONDITIONS_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Sampler {
    pub peers: Peers,
    pub storage: Arc<Storage>,
    pub archive: Arc<ArchiveLink>,
    pub inbox: Arc<Inbox>,
    pub activity: Arc<Activity>,
    pub clock: Clock,
}

impl Sampler {
    pub fn send_environment(&self, cpu_permille: u16, thread_load: Option<ThreadLoad>) {
        let statistics = self.storage.get_statistics();
        let egress = self.peers.network.get_egress_statistics();
        self.inbox.push_completions([Event::Environment(Environment {
            links: self.peers.get_measurements(),
            cpu_permille,
            thread_load,
            egress_permille: 10 * u16::from(egress.utilization_percent),
            control_permille: egress.control_permille,
            egress_queue_us: egress.queue_delay_us,
            egress_bytes_per_s: std::num::NonZeroU64::new(egress.rate_limit),
            sync_us: statistics.sync_us,
            clock_offset_us: self.clock.measure_unix_offset(),
            is_disk_full: statistics.is_disk_full,
            scrub_age_s: statistics.history.scrub_age_s.max(self.archive.get_scrub_age_s()),
            archived_heights: self.archive.list_archived_heights(),
            is_archive_down: self.archive.is_down(),
            has_coded_archive: self.archive.has_coded_batches(),
            awaits_space: self.storage.awaits_space(),
        })]);
    }

    fn log_congestion(&self, cpu_permille: u16) {
        let links = (0..).zip(self.peers.network.get_link_statistics());
        let congested: Vec<_> = (links
            .filter(|(_, link)| link.queue_delay_us > LOGGED_QUEUE_DELAY))
        .map(|(peer, link): (u16, _)| (peer, link.queue_delay_us, link.rate_limit))
        .collect();
        if !congested.is_empty() {
            let egress = self.peers.network.get_egress_statistics();
            tracing::info!(
                cpu_permille,
                egress.sent_bytes_per_s,
                egress.rate_limit,
                ?congested,
                "batches queue on links (peer, queue_delay_us, rate_limit)"
            );
        }
    }

    /// Samples until the process ends.
    pub fn run_samples(self) {
        let mut meter = CpuMeter::new("/");
        meter.measure_permille(self.clock.get_time());
        let (mut cpu_permille, mut thread_meter, mut thread_load) =
            (0, ThreadMeter::default(), None);
        for sample_index in 1.. {
            std::thread::sleep(SAMPLE_INTERVAL);
            if sample_index % SAMPLES_PER_CPU_READING == 0
                && let Some(permille) = meter.measure_permille(self.clock.get_time())
            {
                cpu_permille = (cpu_permille + permille) / 2;
                thread_load = thread_meter.measure_load(self.clock.get_time());
            }
            self.send_environment(cpu_permille, thread_load);
            if sample_index % SAMPLES_PER_LOG_LINE == 0 {
                tracing::debug!(sent_message_bytes = ?self.activity.counters.sent_message_bytes);
                self.log_congestion(cpu_permille);
            }
        }
    }
}

/// Applies the link conditions file whenever it is replaced.
pub(crate) struct ConditionsWatcher {
    path: PathBuf,
    peers: Peers,
    sessions: Arc<SessionRegistry>,
    /// The inode and the change time of the file that was read last.
    version: Option<(u64, i64, i64)>,
}

impl ConditionsWatcher {
    pub fn new(path: PathBuf, peers: Peers, sessions: Arc<SessionRegistry>) -> Self {
        Self { path, peers, sessions, version: None }
    }

    /// A missing or invalid file leaves the conditions as they are.
    pub fn apply_changes(&mut self) {
        let Ok(metadata) = fs::metadata(&self.path) else { return };
        let version = Some((metadata.ino(), metadata.ctime(), metadata.ctime_nsec()));
        if std::mem::replace(&mut self.version, version) == version {
            return;
        }
        match self.read_conditions() {
            Ok((conditions, disk_conditions)) => {
                disk_conditions.apply_to_process();
                self.sessions.set_isolated(conditions.isolated);
                self.peers.network.set_link_conditions(conditions);
            }
            Err(error) => {
                tracing::warn!(path = %self.path.display(), %error, "ignoring link_conditions_file");
            }
        }
    }

    fn read_conditions(&self) -> anyhow::Result<(LinkConditions, DiskConditions)> {
        let mut keys: serde_json::Map<_, _> = serde_json::from_slice(&fs::read(&self.path)?)?;
        let disk = keys.remove("disk").map(serde_json::from_value).transpose()?;
        Ok((serde_json::from_value(keys.into())?, disk.unwrap_or_default()))
    }

    /// Polls until the process ends.
    pub fn watch_file(mut self) {
        loop {
            std::thread::sleep(CONDITIONS_INTERVAL);
            self.apply_changes();
        }
    }
}
