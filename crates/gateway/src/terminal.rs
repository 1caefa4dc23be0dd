//! The gateway's connections to the cluster, and what it has read of the ledger's settings.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use tokio::time::timeout;
use wulan_client::{Client, ClientError, Cluster};
use wulan_payment_file::iso20022::{AccountMap, MAX_STALENESS, MessageRules};
use wulan_payment_file::{ClusterLedger, RunError};
use wulan_types::{AccountId, AgentId, BankId, EntryPosition, Micros, PageScope, RecordCoverage};

/// Older settings are still used, while they are read again in the background.
const REFRESH_AGE: Duration = Duration::from_secs(2);
/// A message or an event waits for that read if the settings are older, for up to [`REFRESH_TIMEOUT`].
const CURRENT_AGE: Duration = Duration::from_secs(3);
/// A short stall must not fail the calls.
pub(crate) const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// No message is paid, and no event is written, under older settings.
const MAX_AGE: Duration = Duration::from_secs(15);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A client verifies its receipts on one thread at a time.
const THREADS_PER_CLIENT: usize = 2;

pub struct TerminalOptions {
    pub cluster: Arc<Cluster>,
    /// Its key is for all accounts of `bank`.
    pub client: Client,
    pub bank: BankId,
    /// It takes precedence over the ledger's directory.
    pub account_map: AccountMap,
}

pub(crate) struct Settings {
    pub rules: MessageRules,
    pub account_map: AccountMap,
    pub coverage: RecordCoverage,
    /// The first identifier of each account in the directory.
    pub agents: HashMap<AccountId, AgentId>,
    /// When the read began.
    read_at: Instant,
}

impl Settings {
    /// Returns the map under which a sender may have paid at `time`, if the directory has changed since.
    pub fn find_former_map(&self, time: Micros) -> Option<AccountMap> {
        let min_time = time.saturating_sub(MAX_STALENESS.as_micros() as Micros);
        let history = self.account_map.get_history();
        history.list_changes_since(min_time).first()?;
        Some(self.account_map.clone().with_directory(history.restore_directory(min_time).into()))
    }

    /// Lists the banks that have lost `bic`, or without one any identifier.
    pub fn list_former_banks(&self, bic: Option<&str>) -> BTreeSet<BankId> {
        let history = self.account_map.get_history();
        let agents = match bic {
            Some(bic) => BTreeSet::from_iter(AgentId::from_bic(bic)),
            None => history.changes.iter().map(|change| change.agent.clone()).collect(),
        };
        agents.iter().flat_map(|agent| history.list_former_banks(agent, 0)).collect()
    }
}

pub(crate) struct Terminal {
    options: TerminalOptions,
    ledgers: Vec<ClusterLedger>,
    next_index: AtomicUsize,
    settings: parking_lot::RwLock<Option<Arc<Settings>>>,
    /// Lets concurrent callers share one read.
    refresh_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Terminal {
    pub fn new(options: TerminalOptions) -> Arc<Self> {
        let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        let create_ledger = |_| ClusterLedger {
            client: options.client.with_own_connection(),
            cluster: options.cluster.clone(),
        };
        let ledgers = (0..thread_count.div_ceil(THREADS_PER_CLIENT)).map(create_ledger).collect();
        let (next_index, settings, refresh_lock) = Default::default();
        Arc::new(Self { options, ledgers, next_index, settings, refresh_lock })
    }

    pub fn get_bank(&self) -> BankId {
        self.options.bank
    }

    pub fn select_ledger(&self) -> &ClusterLedger {
        &self.ledgers[self.next_index.fetch_add(1, Relaxed) % self.ledgers.len()]
    }

    /// Returns a client with its own connection, since a feed's pages would delay receipts.
    pub fn create_feed_client(&self) -> Client {
        self.options.client.with_own_connection()
    }

    /// Waits for the cluster, and fails unless the keys can serve the bank.
    pub async fn check_keys(&self) -> Result<()> {
        let (client, bank) = (&self.ledgers[0].client, self.get_bank());
        let read_directory = || async {
            let oldest =
                client.read_page(PageScope::Bank(bank), EntryPosition::OLDEST_RETAINED, 1).await?;
            match client.read_page(PageScope::Bank(bank), oldest.next, 1).await {
                Err(ClientError::Refused(wulan_types::Refusal::TooOld)) | Ok(_) => {
                    client.read_key_directory().await
                }
                Err(error) => Err(error),
            }
        };
        let directory = loop {
            match read_directory().await {
                Err(error) if error.is_transient() => {
                    tracing::warn!(%error, "waiting for the cluster")
                }
                result => {
                    break result
                        .with_context(|| format!("the key cannot read the feed of bank {bank}"))?;
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        ensure!(
            !directory.is_required() || client.get_remittance_keys().get_public_keys().is_some(),
            "the ledger requires encryption, but the bank's reading key or its tag key is missing"
        );
        Ok(())
    }

    /// Refreshes the settings without any call, so that a message seldom waits for them.
    pub async fn follow_settings(self: &Arc<Self>) -> ! {
        loop {
            self.find_current_settings();
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    fn get_latest_settings(&self) -> Option<Arc<Settings>> {
        self.settings.read().clone()
    }

    pub fn get_record_coverage(&self) -> RecordCoverage {
        self.settings.read().as_ref().map(|settings| settings.coverage).unwrap_or_default()
    }

    fn find_settings(&self, max_age: Duration) -> Option<Arc<Settings>> {
        self.get_latest_settings().filter(|own| own.read_at.elapsed() < max_age)
    }

    /// Returns settings that are at most [`CURRENT_AGE`] old, and starts a refresh if one is due.
    pub fn find_current_settings(self: &Arc<Self>) -> Option<Arc<Settings>> {
        if self.find_settings(REFRESH_AGE).is_none()
            && let Ok(guard) = self.refresh_lock.clone().try_lock_owned()
        {
            let terminal = self.clone();
            tokio::spawn(async move { drop((terminal.refresh_settings().await, guard)) });
        }
        self.find_settings(CURRENT_AGE)
    }

    /// Returns current settings or, if the cluster does not supply those, ones of up to [`MAX_AGE`].
    pub async fn read_settings(self: &Arc<Self>) -> Result<Arc<Settings>, RunError> {
        if let Some(settings) = self.find_current_settings() {
            return Ok(settings);
        }
        let now = Instant::now();
        let mut read = pin!(self.read_settings_since(now.checked_sub(CURRENT_AGE).unwrap_or(now)));
        match (timeout(REFRESH_TIMEOUT, &mut read).await, self.find_settings(MAX_AGE)) {
            (Ok(Ok(settings)), _) | (_, Some(settings)) => Ok(settings),
            (Ok(Err(error)), None) => Err(error),
            (Err(_), None) => read.await,
        }
    }

    /// Returns settings whose read began at `min_time` or later.
    pub async fn read_settings_since(&self, min_time: Instant) -> Result<Arc<Settings>, RunError> {
        let _guard = self.refresh_lock.lock().await;
        match self.get_latest_settings().filter(|own| own.read_at >= min_time) {
            Some(settings) => Ok(settings),
            None => self.refresh_settings().await,
        }
    }

    async fn refresh_settings(&self) -> Result<Arc<Settings>, RunError> {
        let (ledger, read_at) = (&self.ledgers[0], Instant::now());
        let read_history = async { Ok(ledger.client.read_agent_history().await?) };
        let read_coverage = async { Ok(ledger.client.read_record_coverage().await?) };
        // `/health` compares the result with the reading keys.
        let refresh_keys = async { Ok(ledger.client.refresh_key_directory().await?) };
        let (rules, mut history, coverage, _) = tokio::try_join!(
            MessageRules::read_ledger(ledger),
            read_history,
            read_coverage,
            refresh_keys
        )?;
        if !rules.is_encrypted {
            Err(anyhow!(
                "every member could read the messages; see `wulan admin propose require-encryption`"
            ))?;
        }
        // Before rules version 7, only a running gateway can know when the directory has changed.
        if let Some(previous) = self.get_latest_settings().filter(|_| history.changes.is_empty()) {
            let (directory, now) = (history.directory.clone(), wulan_node::get_unix_time());
            history = previous.account_map.get_history().add_directory(directory, now).into();
        }
        let entries = history.directory.entries.iter().rev();
        let agents = entries.map(|(agent, &account)| (account, agent.clone())).collect();
        let account_map = self.options.account_map.clone().with_history(history);
        let settings = Arc::new(Settings { rules, account_map, coverage, agents, read_at });
        Ok(self.settings.write().insert(settings).clone())
    }
}
