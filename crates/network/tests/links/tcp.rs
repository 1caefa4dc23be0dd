//! The `tcp` transport keeps the promises of the default one.

use wulan_network::{NetworkOptions, Transport};

use crate::authentication::{check_refusal, use_unknown_key};
use crate::delivery::check_all_to_all;
use crate::recovery::{check_isolation, check_restart};

fn create_options() -> NetworkOptions {
    NetworkOptions { transport: Transport::Tcp, ..Default::default() }
}

#[test]
fn delivers_every_message_once() {
    check_all_to_all(create_options(), 0);
}

#[test]
fn refuses_an_unknown_key_and_another_cluster() {
    let options = create_options();
    check_refusal(&options, 0, use_unknown_key);
    check_refusal(&options, 0, |config, _| config.cluster_id = [8; 32]);
}

#[test]
fn reconnects_after_either_side_restarts() {
    check_restart(create_options());
}

#[test]
fn drops_messages_during_isolation_and_reconnects() {
    check_isolation(create_options());
}
