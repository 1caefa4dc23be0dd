//! Lets a directed test drop, delay, alter and forge messages between replicas.

use std::rc::Rc;

use wulan_replica::{PeerMessage, ReplicaStatus};
use wulan_types::testing::TestCluster;
use wulan_types::{Micros, ReplicaId};

use super::progress::Stage;
use super::queue::MachineIndex;
use super::world::{UNIX_START, World};

/// Sees each copy of each message once the first phase has begun. The invariants have already
/// checked the message as its sender created it.
pub type Script<'a> = &'a mut dyn FnMut(&mut Transit);

/// One message on one link.
pub struct Transit<'a> {
    /// Since the start of the first phase.
    pub time: Micros,
    pub unix_time: Micros,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub message: PeerMessage,
    /// Added to the link's delay. `None` drops the message.
    pub delay: Option<Micros>,
    /// Further messages, each with its sender and its receiver. The script does not see them.
    pub injections: Vec<(ReplicaId, ReplicaId, PeerMessage)>,
    pub keys: &'a TestCluster,
    /// Returns the status of a running replica.
    pub get_status: &'a dyn Fn(ReplicaId) -> Option<ReplicaStatus>,
}

impl Transit<'_> {
    /// Drops the message if `condition` holds.
    pub fn drop_if(&mut self, condition: bool) {
        self.delay.take_if(|_| condition);
    }
}

impl World<'_> {
    /// Transmits what the script, if any, makes of `message`.
    pub fn route_message(&mut self, index: MachineIndex, to: ReplicaId, message: &Rc<PeerMessage>) {
        let Some(script) = self.script.as_mut().filter(|_| !matches!(self.stage, Stage::Startup))
        else {
            return self.transmit_message(index, to, message, 0);
        };
        let mut transit = Transit {
            time: self.queue.now - self.started_at,
            unix_time: UNIX_START + self.queue.now,
            from: self.machines[index].id,
            to,
            message: PeerMessage::clone(message),
            delay: Some(0),
            injections: Vec::new(),
            keys: &self.keys,
            get_status: &|id| self.machines[usize::from(id)].get_status(self.queue.now),
        };
        script(&mut transit);
        let Transit { message, delay, injections, .. } = transit;
        if let Some(delay) = delay {
            self.transmit_message(index, to, &Rc::new(message), delay);
        }
        for (from, to, message) in injections {
            // The script may have signed for this member.
            self.invariants.allow_evidence(from);
            self.transmit_message(from.into(), to, &Rc::new(message), 0);
        }
    }
}
