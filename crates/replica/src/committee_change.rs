//! The replicated rules that decide a change of the committee, and carry the state across it.

use wulan_ledger::BlockExecution;
use wulan_types::{
    BankId, Committee, Identity, KeyChange, MemberChange, Micros, NodeId, Participants, ReplicaId,
    SECOND, SEQUENCE_BITS, Seat, SignedReadiness, Tip, get_incarnation, get_quorum,
};

use crate::chain::{ChainState, MemberState, create_empty_input, is_incarnation_start};
use crate::complaints::Complaints;

/// A node counts as ready for this long after the time of its latest batch or `Readiness` record.
const READINESS_LIFETIME: Micros = 5 * SECOND;

fn has_identity(participants: &Participants, seat: Seat, identity: &Identity) -> bool {
    let (bank, node) =
        (&participants.banks[usize::from(seat.bank)], &participants.nodes[&seat.node]);
    (identity.admin_key, identity.signing_key, identity.transport_key, &identity.addresses)
        == (bank.admin_key, node.signing_key, node.transport_key, &node.addresses)
}

impl ChainState {
    /// Returns the index of `bank` in the committee of the next block.
    pub fn find_bank(&self, bank: BankId) -> Option<ReplicaId> {
        self.seats.iter().position(|seat| seat.bank == bank).map(|index| index as ReplicaId)
    }

    pub fn find_seat(&self, seat: Seat) -> Option<ReplicaId> {
        self.find_bank(seat.bank).filter(|&id| self.seats[usize::from(id)] == seat)
    }

    /// Returns whether the consortium has asked for `node` as a member, and it is none yet.
    pub fn is_candidate(&self, participants: &Participants, node: NodeId) -> bool {
        participants
            .list_requested_seats()
            .any(|seat| seat.node == node && self.find_seat(seat).is_none())
    }

    /// Executes a record of `lane`.
    pub fn apply_readiness(
        &mut self,
        committee: &Committee,
        participants: &Participants,
        lane: ReplicaId,
        readiness: &SignedReadiness,
    ) {
        let (node, time) = (readiness.value.node, readiness.value.ledger_time);
        if self.is_candidate(participants, node)
            && self.ready_times.get(&node) < Some(&time)
            && time <= self.ledger_time
            && self.verify_record(lane, || readiness.verify_signature(committee, participants))
        {
            self.ready_times.insert(node, time);
        }
    }

    fn is_ready(&self, seat: Seat) -> bool {
        let time = match self.find_seat(seat) {
            Some(id) => {
                let member = self.get_member(id);
                let has_batch = !is_incarnation_start(member.executed.position);
                has_batch.then(|| self.clocks.get_timestamp(id))
            }
            None => self.ready_times.get(&seat.node).copied(),
        };
        time.is_some_and(|time| self.ledger_time < time.saturating_add(READINESS_LIFETIME))
    }

    /// Grants each bank's request that leaves a ready quorum, so no request blocks another.
    fn select_seats(&self, committee: &Committee, participants: &Participants) -> Vec<Seat> {
        let mut seats = self.seats.clone();
        let admissions = participants
            .list_requested_seats()
            .filter(|&seat| self.find_seat(seat).is_none() && self.is_ready(seat));
        let removals = self
            .seats
            .iter()
            .filter(|seat| participants.banks[usize::from(seat.bank)].member_node.is_none());
        let requests = admissions
            .map(|seat| (seat.bank, Some(seat)))
            .chain(removals.map(|seat| (seat.bank, None)));
        for (bank, new_seat) in requests {
            let mut candidate = Vec::from_iter(
                seats.iter().copied().filter(|seat| seat.bank != bank).chain(new_seat),
            );
            candidate.sort_unstable();
            if candidate.len() >= participants.banks[usize::from(bank)].min_member_count.into()
                && candidate.iter().filter(|&&seat| self.is_ready(seat)).count()
                    >= get_quorum(candidate.len())
                && committee.get_shard_code().retains_history(&candidate)
            {
                seats = candidate;
            }
        }
        seats
    }

    /// Puts the change that the ledger asks for into the decision's input, which makes this block
    /// decide and end its epoch. If the next epoch is already decided, it waits for its first block.
    pub fn decide_change(&mut self, committee: &Committee, execution: &BlockExecution) {
        if self.decision_slot.is_some() {
            return;
        }
        let participants = &*execution.participants;
        let get_identity = |seat: &Seat| {
            participants.find_identity(seat.node).expect("a member's node has a bank")
        };
        let incarnation =
            self.members.iter().map(|member| get_incarnation(member.executed.position)).max();
        let lane_position = (incarnation.unwrap_or(0) + 1).saturating_mul(1 << SEQUENCE_BITS);
        let outdated = self
            .seats
            .iter()
            .zip(&self.identities)
            .filter(|&(&seat, identity)| !has_identity(participants, seat, identity));
        let mut members = Vec::from_iter(outdated.map(|(seat, _)| MemberChange::Update {
            bank: seat.bank,
            identity: get_identity(seat),
            lane_position,
        }));
        // New keys go first, since the readiness of their nodes is that of the old ones.
        if members.is_empty()
            && !participants.list_requested_seats().eq(self.seats.iter().copied())
            && self.clocks.find_pending_jump(self.ledger_time).is_none()
        {
            let seats = self.select_seats(committee, participants);
            let leaving = self.seats.iter().filter(|seat| !seats.contains(seat));
            members.extend(
                leaving.map(|seat| MemberChange::Remove { bank: seat.bank, lane_position }),
            );
            let entering = seats.iter().filter(|seat| !self.seats.contains(seat));
            members.extend(entering.map(|seat| MemberChange::Admit {
                bank: seat.bank,
                node: seat.node,
                identity: get_identity(seat),
                lane_position,
            }));
            self.supports_coding = committee.get_shard_code().supports_coding(&seats);
        }
        if members.is_empty() {
            return;
        }
        for member in &members {
            if let MemberChange::Update { bank, identity, .. } = member
                && let Some(id) = self.find_bank(*bank)
            {
                let previous =
                    std::mem::replace(&mut self.identities[usize::from(id)], identity.clone());
                if previous.signing_key != identity.signing_key {
                    self.reset_member(id);
                }
            }
        }
        self.key_change_count += 1;
        self.input.key_change = Some(KeyChange {
            number: self.key_change_count,
            closed_day_count: execution.closed_day_count,
            members,
        });
    }

    fn create_new_member(&self, next_epoch: wulan_types::Epoch) -> MemberState {
        MemberState {
            first_unpunished_epoch: next_epoch,
            advertised_rules_version: self.configuration.rules_version,
            ..MemberState::default()
        }
    }

    /// Forgets all that the old key of member `id` has caused.
    fn reset_member(&mut self, id: ReplicaId) {
        let first_voting_epoch = self.configuration.epoch + 1;
        self.members[usize::from(id)] = MemberState {
            executed: self.get_member(id).executed,
            first_voting_epoch,
            has_unused_key: true,
            ..self.create_new_member(first_voting_epoch)
        };
        self.clocks.reset_lane(id, self.ledger_time);
        self.history.set_archived_height(id, 0);
    }

    /// Lists the seats after `change`, each with its current index if it has one.
    fn list_next_seats(&self, change: &KeyChange) -> Vec<(Seat, Option<ReplicaId>)> {
        let mut seats = Vec::from_iter(self.seats.iter().copied().zip((0..).map(Some)));
        for member in &change.members {
            match *member {
                MemberChange::Update { .. } => {}
                MemberChange::Admit { bank, node, .. } => seats.push((Seat { bank, node }, None)),
                MemberChange::Remove { bank, .. } => seats.retain(|(seat, _)| seat.bank != bank),
            }
        }
        seats.sort_unstable();
        seats
    }

    /// Lists the members that must not lead the next epoch, by their indexes in it.
    pub fn list_barred_leaders(&self) -> Vec<ReplicaId> {
        let is_barred = |member: &MemberState| {
            member.barred_until > self.ledger_time
                || member.first_voting_epoch > self.configuration.epoch
        };
        match self.input.key_change.as_ref().filter(|change| change.changes_seats()) {
            None => (0..)
                .zip(&self.members)
                .filter(|(_, member)| is_barred(member))
                .map(|(id, _)| id)
                .collect(),
            // The learner forgets who is down.
            Some(change) => (0..)
                .zip(self.list_next_seats(change))
                .filter(|&(_, (seat, id))| {
                    !self.is_ready(seat) || id.is_some_and(|id| is_barred(self.get_member(id)))
                })
                .map(|(id, _)| id)
                .collect(),
        }
    }

    /// Follows the block that has `change`. Every lane restarts above all earlier positions, so no
    /// batch, ack or rejoin of the old committee means anything in the new one.
    pub fn apply_change(&mut self, change: &KeyChange) {
        if change.changes_seats() {
            let (seats, ids): (Vec<_>, Vec<_>) = self.list_next_seats(change).into_iter().unzip();
            let new_member = self.create_new_member(self.configuration.epoch + 1);
            let find_identity = |(seat, id): (&Seat, &Option<ReplicaId>)| match id {
                Some(id) => self.identities.get(usize::from(*id)),
                None => change
                    .members
                    .iter()
                    .filter(|own| own.get_bank() == seat.bank)
                    .find_map(MemberChange::get_identity),
            };
            self.identities = seats.iter().zip(&ids).filter_map(find_identity).cloned().collect();
            self.members = ids
                .iter()
                .map(|id| id.map_or(&new_member, |id| self.get_member(id)).clone())
                .collect();
            self.clocks.reorder_lanes(&ids, self.ledger_time);
            self.history.reorder_members(&ids);
            (self.input, self.complaints) =
                (create_empty_input(ids.len()), Complaints::new(ids.len()));
            self.ready_times.retain(|&node, _| seats.iter().all(|seat| seat.node != node));
            self.seats = seats;
        }
        let start = Tip { position: change.get_lane_position(), ..Tip::default() };
        self.members.iter_mut().for_each(|member| member.executed = start);
    }
}
