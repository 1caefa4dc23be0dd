//! Links between releases that support different versions.

use wulan_network::{NetworkOptions, Outgoing, Priority, Transport};

use crate::authentication::check_refusal;
use crate::cluster::*;

fn list_options() -> [NetworkOptions; 2] {
    [Transport::Quic, Transport::Tcp]
        .map(|transport| NetworkOptions { transport, ..NetworkOptions::default() })
}

#[test]
fn each_link_carries_the_messages_of_its_highest_common_version() {
    for options in list_options() {
        let mut configs = create_configs(4, &options);
        for (config, versions) in configs.iter_mut().zip([5..=6, 5..=5, 5..=6, 5..=7]) {
            config.link_versions = versions;
        }
        let replicas = start_cluster(&configs);
        let messages = create_messages([10, 20, 30]);
        let create_outgoing = |(link_versions, index): (_, usize)| Outgoing {
            link_versions,
            ..Outgoing::new(vec![0, 1, 2], Priority::Control, messages[index].clone())
        };
        let outgoing = [(7..=7, 2), (6..=6, 1), (5..=5, 0)].map(create_outgoing);
        replicas[3].network.send(outgoing.into());
        for (index, expected_index, link_version) in [(0, 1, 6), (1, 0, 5), (2, 1, 6)] {
            assert_eq!(replicas[3].get_link(index as u16).link_version, link_version);
            replicas[index].expect_messages([(3, messages[expected_index].clone())]);
        }
    }
}

#[test]
fn peer_without_a_common_version_is_refused() {
    for options in list_options() {
        check_refusal(&options, 1, |config, _| config.link_versions = 7..=8);
    }
}
