//! Drives the upgrade of an earlier release's data directory.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use wulan_migration::{Upgrade, UpgradeSetup};
use wulan_network::Network;
use wulan_types::{IntervalLimit, KeyHistory, SECOND};

use crate::clock::{Clock, get_unix_time};
use crate::home::Home;
use crate::peers::{list_peers, start_links};
use crate::process::report_readiness;
use crate::upgrade::{UpgradeInbox, send_frame};

const STEP_INTERVAL: Duration = Duration::from_millis(10);
const FULL_DISK_DELAY: Duration = Duration::from_secs(2);

/// Returns the latest keys once a replica can start on the data directory. A full disk only delays that.
pub(crate) fn run_upgrade(
    home: &Home,
    set_progress: impl Fn(String) + Send + Sync + 'static,
) -> Result<KeyHistory> {
    let clock = Clock::new();
    let log_limit = Mutex::new(IntervalLimit::default());
    let setup = UpgradeSetup {
        data_directory: home.data_directory.clone(),
        genesis: home.genesis.clone(),
        keyring: wulan_types::Keyring {
            committee: home.genesis.create_committee(Arc::new(wulan_types::Ed25519)).into(),
            ..home.create_keyring()
        },
        key_history: KeyHistory::clone(&home.key_history),
        storage: home.config.storage.clone(),
        absent_members: home.config.replica.upgrade_absent_members.clone(),
        report_progress: Arc::new(move |step| {
            let text = format!("upgrading from an earlier release: {step}");
            if log_limit.lock().try_pass(clock.get_time(), 2 * SECOND) {
                tracing::info!("{text}");
            }
            set_progress(text);
        }),
    };
    let inbox = UpgradeInbox::new(home.genesis.members.len());
    let network = start_links(home, inbox.clone())?;
    // The wait for the other banks is no part of this service's start.
    report_readiness();
    let result = loop {
        match drive_upgrade(home, &setup, &network, &inbox) {
            Err(error) if is_space_error(&error) => {
                (setup.report_progress)(&format!(
                    "the disk is full; the upgrade continues once it has space: {error:#}"
                ));
                std::thread::sleep(FULL_DISK_DELAY);
            }
            result => break result,
        }
    };
    network.shut_down();
    result.with_context(|| format!("cannot upgrade {}", home.data_directory.display()))
}

fn is_space_error(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|cause| {
        (cause.downcast_ref::<io::Error>())
            .or_else(|| Some(&cause.downcast_ref::<wulan_client::ChangeFileError>()?.cause))
    });
    causes.any(|cause| matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

fn drive_upgrade(
    home: &Home,
    setup: &UpgradeSetup,
    network: &Network,
    inbox: &UpgradeInbox,
) -> Result<KeyHistory> {
    let mut upgrade = Upgrade::open_directory(setup.clone())?;
    let (clock, mut stored_change_count) = (Clock::new(), None);
    while !upgrade.is_finished() {
        std::thread::sleep(STEP_INTERVAL);
        for (peer, key_generation, frame) in inbox.take_messages(Duration::ZERO) {
            if key_generation == upgrade.get_key_history().get_committee().get_key_generation(peer)
            {
                upgrade.handle_message(clock.get_time(), peer, &frame)?;
            }
        }
        let history = upgrade.get_key_history();
        if stored_change_count.replace(history.get_change_count())
            != Some(history.get_change_count())
        {
            Home::get_stored_change_file(&home.config).store_history(history)?;
            network.set_peers(&list_peers(&wulan_replica::Roster::new(
                home.node_id,
                history,
                None,
            )));
        }
        for (recipients, frame) in upgrade.run_step(clock.get_time(), get_unix_time())? {
            send_frame(network, recipients.list_ids(&setup.keyring), frame);
        }
    }
    Ok(upgrade.get_key_history().clone())
}

#[test]
fn key_changes_that_find_no_space_are_a_space_error() {
    let directory = tempfile::tempdir().unwrap();
    let file = wulan_client::ChangeFile(directory.path().into());
    let genesis = wulan_types::testing::TestCluster::new(4).genesis;
    let history = wulan_client::Cluster::new(genesis).unwrap().get_key_history();
    for (kind, expected) in [(ErrorKind::StorageFull, true), (ErrorKind::IsADirectory, false)] {
        let mut error = file.store_history(&history).unwrap_err();
        error.cause = kind.into();
        assert_eq!(is_space_error(&error.into()), expected, "{kind}");
    }
}
