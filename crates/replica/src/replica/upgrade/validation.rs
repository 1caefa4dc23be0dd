//! Checks blocks that peers report and that have no certificate.
//!
//! Nothing proves that such a block was committed. It is kept if it could have been: a faulty
//! member that invents one gains only what a leader has, the order of validly signed requests.

use std::sync::Arc;

use wulan_learner::verify_decision_inputs;
use wulan_ledger::{BlockExecution, Ledger};
use wulan_types::{
    BlockHeader, Committee, Height, KeyChange, MemberChange, Micros, RulesVersion, version_1,
};

use super::state::FIRST_POSITION;
use super::tail::TailBlock;
use crate::chain::ChainState;
use crate::context::Context;
use crate::executor::Executor;

#[derive(Clone)]
struct Validator {
    committee: Arc<Committee>,
    state: ChainState,
    parent: Option<BlockHeader>,
    max_ledger_time: Micros,
}

/// Returns the height and the fault of the first invalid block of `chain`, which follows `parent`.
pub(super) fn validate_chain(
    context: &Context,
    executor: &mut Executor,
    parent: Option<&BlockHeader>,
    chain: &[&TailBlock],
) -> Result<(), (Height, &'static str)> {
    let Executor { ledger, state, .. } = executor;
    let validator = Validator {
        committee: context.get_epoch_committee(state.configuration.epoch).clone(),
        state: state.clone(),
        parent: parent.cloned(),
        max_ledger_time: state.ledger_time.max(context.get_unix_time()),
    };
    let mut validate_under = |version| {
        let mut validator = validator.clone();
        let result = chain.iter().try_for_each(|own| {
            let result = validator.validate_block(ledger, version, own);
            result.map_err(|fault| (own.block.header.height, fault))
        });
        ledger.roll_back();
        result
    };
    // Only the first decision of version 2 shows that version 1 has ended.
    let version = state.configuration.rules_version;
    validate_under(version).or_else(|error| match version {
        1 => validate_under(2).map_err(|later_error| later_error.max(error)),
        _ => Err(error),
    })
}

impl Validator {
    fn validate_block(
        &mut self,
        ledger: &mut Ledger,
        version: RulesVersion,
        own: &TailBlock,
    ) -> Result<(), &'static str> {
        let TailBlock { block, batches, is_committed, .. } = own;
        let (header, change) = (&block.header, block.decision.get_key_change());
        let execution = (ledger.execute_legacy_block(block, version))
            .ok_or("its results do not follow from its requests")?;
        if !is_committed {
            let require = |condition: bool, fault| if condition { Ok(()) } else { Err(fault) };
            require(self.is_next_slot(header), "its epoch and slot do not follow its parent's")?;
            require(
                (self.state.ledger_time..=self.max_ledger_time).contains(&header.ledger_time),
                "its ledger time precedes its parent's, or is ahead of this replica's clock",
            )?;
            // The store cannot index a block that lists a batch twice.
            let positions = block.batches.iter().map(|id| (id.lane, id.position));
            require(
                positions.is_sorted_by(|left, right| left < right),
                "its batches are not in increasing order of lane and position",
            )?;
            require(
                batches.iter().all(|batch| {
                    batch.id.position < FIRST_POSITION && batch.verify_signatures(&self.committee)
                }),
                "it has an invalid batch or request signature",
            )?;
            require(
                block.decision.is_legacy()
                    && verify_decision_inputs(&self.committee, &block.decision).is_ok(),
                "its decision has invalid inputs",
            )?;
            require(
                change.is_none_or(|change| {
                    header.ends_epoch && self.is_change_due(change, &execution)
                }),
                "it changes keys or addresses otherwise than the ledger has",
            )?;
        }
        if let Some(change) = change {
            self.committee = self.committee.create_successor(header, change).into();
        }
        self.state.apply_legacy_block(&self.committee.cluster_id, block, batches);
        self.parent = Some(header.clone());
        Ok(())
    }

    fn is_next_slot(&self, header: &BlockHeader) -> bool {
        let (epoch, slot, ends_epoch) =
            self.parent.as_ref().map_or((0, 0, false), |own| (own.epoch, own.slot, own.ends_epoch));
        let expected = if ends_epoch { (epoch + 1, 1) } else { (epoch, slot + 1) };
        (header.epoch, header.slot) == expected
            || (self.state.configuration.rules_version == 1
                && (header.epoch, header.slot) == (epoch + version_1::EPOCH_GAP, 1))
    }

    /// The replica does not know the old lanes' incarnations, so it only bounds `lane_position`.
    fn is_change_due(&self, change: &KeyChange, execution: &BlockExecution) -> bool {
        let identities = (0..).zip(&self.state.identities).zip(&*execution.members);
        let expected: Vec<_> = identities.filter(|((_, old), new)| **old != new.identity).collect();
        change.number == self.state.key_change_count + 1
            && change.closed_day_count == execution.closed_day_count
            && !expected.is_empty()
            && change.members.len() == expected.len()
            && change.members.iter().zip(expected).all(|(member, ((id, old), new))| {
                let MemberChange::Update { bank, identity, lane_position } = member;
                (*bank, identity) == (id, &new.identity)
                    && (*lane_position == 0) == (old.signing_key == identity.signing_key)
                    && *lane_position < FIRST_POSITION
            })
    }
}
