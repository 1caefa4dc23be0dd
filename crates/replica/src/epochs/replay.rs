//! Restores the instances' records from the log.

use std::collections::BTreeMap;

use wulan_consensus::{check_record, decode_voted_proposal, list_logged_votes};
use wulan_types::Epoch;

use super::Epochs;
use super::own_votes::OwnVotes;
use crate::context::Context;
use crate::witnessed_votes::restore_logged_votes;

impl Epochs {
    pub fn restore_record(&mut self, epoch: Epoch, payload: Vec<u8>) {
        if let Some(instance) = self.instances.get_mut(&epoch) {
            if instance.configuration.uses_early_receipts()
                && let Some(proposal) = decode_voted_proposal(&payload)
            {
                instance.slots.add_own_vote(&proposal.vote.value, 0);
            }
            instance.records.push(payload);
        }
    }

    /// Stops the replica if a replayed record is undecodable. A rejoin would be wrong: a faulty
    /// program writes such a record at every member, and more than f rejoins halt the cluster.
    pub fn check_records(&mut self, context: &mut Context) {
        for (epoch, instance) in &mut self.instances {
            let protocol = instance.configuration.protocol;
            let mut records = instance.records.iter().enumerate();
            if let Some((index, error)) = records
                .find_map(|(index, bytes)| Some((index, check_record(protocol, bytes).err()?)))
            {
                context.stop_replica(format!(
                    "cannot decode consensus record {index} of epoch {epoch} ({protocol}) in the log, although its checksum is valid: {error}"
                ));
                // The log keeps them, and a stopped replica writes and sends nothing.
                instance.records.clear();
            }
        }
    }

    /// Keeps what the replayed log says of the own votes, for answers that arrive later, and of
    /// the peers' votes, for their handshakes.
    pub fn finish_replay(&mut self, context: &mut Context) {
        let setups = (self.instances.iter())
            .map(|(&epoch, instance)| (epoch, instance.create_setup(context, 0)));
        let setups = BTreeMap::from_iter(setups);
        restore_logged_votes(context, setups.values().flat_map(list_logged_votes));
        self.own_votes = OwnVotes::new(setups);
    }
}
