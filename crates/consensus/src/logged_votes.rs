//! The other members' votes within the own records. They prove an old disk after a power loss.

use wulan_types::{ProtocolKind, Signed, Vote, decode};

use crate::context::{Context, get_trusted_count};
use crate::stable::Record;
use crate::{Certificate, ChainBlock, Setup};

/// Lists the votes in the certificates among the records of `setup`, in the order of the log.
pub fn list_logged_votes(setup: &Setup) -> Vec<Signed<Vote>> {
    let is_chained = setup.configuration.protocol == ProtocolKind::HotStuff2;
    let leader_count = match is_chained {
        true => get_trusted_count(&setup.configuration),
        false => setup.keyring.committee.get_size(),
    };
    let context = &Context::new(setup, leader_count);
    let certificates = setup.records.iter().filter_map(|bytes| match is_chained {
        true => decode::<ChainBlock>(bytes).ok()?.parent,
        false if let Ok(Record::Lock(certificate)) = decode(bytes) => Some(certificate),
        false => None,
    });
    let list_votes = |Certificate { kind, ballot, signatures }| {
        signatures.into_iter().map(move |(signer, signature)| Signed {
            value: context.create_vote(signer, kind, &ballot),
            signer,
            signature,
        })
    };
    certificates.flat_map(list_votes).collect()
}
