//! The orderer's messages that the executor has yet to take. Its size has a bound however long
//! the executor stalls, so the orderer never waits.

use std::collections::BTreeMap;

use wulan_types::ReplicaId;

use super::messages::{ExecutorInput, Input, count_request_bytes};

/// The limit on the messages that one member causes and that may be lost.
const MAX_MEMBER_BYTES: usize = 8 << 20;
/// What each of them costs besides its requests. It bounds the search for a replaced message.
const MESSAGE_OVERHEAD_BYTES: usize = 1_024;

impl Input {
    /// Returns the member that causes this message, and its size, if its loss costs only time.
    fn get_droppable_size(&self) -> Option<(ReplicaId, usize)> {
        let (member, byte_count) = match self {
            Self::LoggedBatch(batch) | Self::SpreadingBatch(batch) => {
                (batch.id.lane, batch.get_bytes().len())
            }
            Self::Forward(forward) => {
                (forward.author.member, forward.requests.iter().map(count_request_bytes).sum())
            }
            Self::PartyCopies { owner, requests, .. } => {
                (*owner, requests.iter().map(count_request_bytes).sum())
            }
            _ => return None,
        };
        Some((member, MESSAGE_OVERHEAD_BYTES + byte_count))
    }

    fn replaces_input(&self, earlier: &Self) -> bool {
        match (self, earlier) {
            (Self::Conditions(_), Self::Conditions(_)) => true,
            (Self::Cut { cut, .. }, Self::Cut { cut: earlier, .. }) => {
                (cut.epoch, cut.slot) == (earlier.epoch, earlier.slot)
            }
            _ => false,
        }
    }

    /// Returns whether the executor has work because of it. Others only affect later events.
    fn is_urgent(&self) -> bool {
        !matches!(self, Self::Conditions(_) | Self::SpreadingBatch(_) | Self::PartyCopies { .. })
    }
}

/// Every other kind of message is bounded by the open slots, or by what the executor has output.
#[derive(Default)]
pub struct ExecutorQueue {
    inputs: Vec<ExecutorInput>,
    member_bytes: BTreeMap<ReplicaId, usize>,
    droppable_count: usize,
    is_urgent: bool,
}

impl ExecutorQueue {
    pub fn push_input(&mut self, input: ExecutorInput) {
        if let Some((member, byte_count)) = input.0.get_droppable_size() {
            let member_bytes = self.member_bytes.entry(member).or_default();
            if *member_bytes >= MAX_MEMBER_BYTES {
                return;
            }
            *member_bytes += byte_count;
            self.droppable_count += 1;
        } else if let Some(index) =
            self.inputs.iter().rposition(|earlier| input.0.replaces_input(&earlier.0))
        {
            self.inputs.remove(index);
        }
        self.is_urgent |= input.0.is_urgent();
        self.inputs.push(input);
    }

    /// Returns whether the driver must wake the executor. It passes the other messages on before
    /// the executor's next event or poll.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Counts the messages that no limit in bytes covers.
    pub fn count_required_inputs(&self) -> usize {
        self.inputs.len() - self.droppable_count
    }

    /// The executor must handle all of them before any other event.
    pub fn take_inputs(&mut self) -> Vec<ExecutorInput> {
        std::mem::take(self).inputs
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;
    use wulan_types::{AccountId, BankId, Operation, Request};

    use super::*;
    use crate::executor::{Conditions, Forward};

    #[test]
    fn flood_of_one_member_is_bounded_and_displaces_no_other_input() {
        let cluster = TestCluster::new(4);
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let signer = cluster.create_signer("terminal", 0, 0);
        let request = Request::sign(&*signer, &cluster.committee.cluster_id, 1, operation, b"");
        let requests = vec![request.unwrap(); 100];
        let create_forward = |member: ReplicaId| {
            let (author, requests) = (member.into(), requests.clone());
            Input::Forward(Forward { author, sequence_number: 0, requests })
        };
        let mut queue = ExecutorQueue::default();
        for current_until in 1..=2_000 {
            let conditions = Conditions { current_until, ..Conditions::default() };
            queue.push_input(ExecutorInput(Input::Conditions(conditions.into())));
            queue.push_input(ExecutorInput(create_forward(1)));
        }
        queue.push_input(ExecutorInput(create_forward(2)));
        let (_, forward_bytes) = create_forward(1).get_droppable_size().unwrap();
        assert!(2_000 * forward_bytes > 2 * MAX_MEMBER_BYTES);
        let inputs = queue.take_inputs();
        assert_eq!(inputs.len(), MAX_MEMBER_BYTES.div_ceil(forward_bytes) + 2);
        let [.., ExecutorInput(Input::Conditions(conditions)), ExecutorInput(Input::Forward(last))] =
            &inputs[..]
        else {
            panic!("the latest conditions and the forward of member 2 are not last");
        };
        assert_eq!((conditions.current_until, last.author.member), (2_000, 2));
    }
}
