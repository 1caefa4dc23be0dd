//! How requests, forwards and controls enter.

use wulan_types::{
    BankAction, ConsortiumAction, Control, Digest, Micros, Operation, Refusal, ReplicaId, Request,
};

use super::Ingress;
use super::routing::{AdmissionState, QueueId, has_valid_size};
use crate::context::Context;
use crate::lane::Lane;
use crate::{Message, Output};

/// Returns whether `operation` can free space for the history, or stop what fills it.
fn limits_history(operation: &Operation) -> bool {
    use BankAction::{RevokeTerminal, SetFrozen};
    use ConsortiumAction::{ExcludeHistory, SetRetention, SetSuspended};
    match operation {
        Operation::Consortium(own) => matches!(
            own.proposal.action,
            SetRetention(_) | ExcludeHistory(_) | SetSuspended { is_suspended: true, .. }
        ),
        _ => matches!(
            operation.get_bank_action(),
            Some(RevokeTerminal { .. } | SetFrozen { is_frozen: true, .. })
        ),
    }
}

fn can_seal(context: &Context, request: &Request) -> bool {
    context.inputs.permits_bundles || !request.is_bundle()
}

impl Ingress {
    pub fn submit_request(
        &mut self,
        context: &Context,
        id: QueueId,
        request: Request,
    ) -> Result<(), Refusal> {
        if !self.producer.is_producing() || !can_seal(context, &request) {
            return Err(Refusal::NotReady);
        }
        if context.lacks_space() || context.inputs.refused_banks.contains(&id.bank) {
            // A terminal's request would be rejected, after taking the turn of its own revocation.
            let is_exempt = id.is_administration
                && limits_history(&request.operation)
                && request.get_remittance().is_empty();
            return (is_exempt && self.producer.push_exempt_request(context, id.bank, request))
                .then_some(())
                .ok_or(Refusal::Busy);
        }
        self.router.submit_request(context, id, request)
    }

    pub fn submit_control(&mut self, control: Control) {
        self.producer.push_control(control);
    }

    pub fn update_admission(
        &mut self,
        context: &Context,
        min_created_at: Micros,
    ) -> (AdmissionState, Vec<Digest>) {
        self.router.update_admission(context, min_created_at)
    }

    pub fn handle_forward(
        &mut self,
        context: &mut Context,
        own_lane: &Lane,
        from: ReplicaId,
        sequence_number: u64,
        requests: Vec<Request>,
    ) {
        if !has_valid_size(&requests) {
            return;
        }
        if requests.iter().all(|request| can_seal(context, request))
            && self.router.admit_forward(context, &self.producer, own_lane, from, &requests)
        {
            context.outputs.push(Output::VerifyForward { from, requests });
        } else {
            context.send_message(from, Message::Decline { sequence_number });
        }
    }

    /// Queues the valid `requests` of an admitted forward for the own lane.
    pub fn queue_forward(&mut self, from: ReplicaId, requests: Vec<Request>) {
        self.router.queue_forward(&mut self.producer, from, requests);
    }

    pub fn handle_decline(&mut self, now: Micros, from: ReplicaId, sequence_number: u64) {
        self.router.handle_decline(now, from, sequence_number);
    }
}
