//! Carries a terminal's message to a replica, through the production [`PortMonitor`].

use std::collections::BTreeMap;

use wulan_client::ConnectionFailure;
use wulan_replica::PortMonitor;
use wulan_types::{
    ClientMessage, Digest, Micros, Notice, Refusal, ReplicaId, ServerMessage, encode,
};

use super::plan::Plan;
use super::port_state::{Connection, PortCounts};
use super::queue::{ProcessEvent, TerminalEvent, WorldEvent};
use super::world::World;
use crate::workload::TerminalIndex;

pub(super) fn create_monitor(plan: &Plan) -> PortMonitor {
    let rate = f64::from(plan.client_port.max_packets_per_s) / plan.hardware.request_weight;
    PortMonitor::new(rate as u32)
}

fn open_connection<'a>(
    connections: &'a mut BTreeMap<TerminalIndex, Connection>,
    counts: &mut PortCounts,
    terminal: TerminalIndex,
    now: Micros,
    delay: Micros,
) -> &'a mut Connection {
    connections.entry(terminal).or_insert_with(|| {
        counts.connection_count += 1;
        // TCP and TLS take two round trips.
        Connection { ready_at: now + 4 * delay, next_notice_at: 0 }
    })
}

/// Opens a connection in advance, as the SDK's client does.
pub(super) fn connect_standby(world: &mut World, terminal: TerminalIndex, replica: ReplicaId) {
    let (now, delay) = (world.queue.now, world.get_terminal_delay(terminal, replica));
    let machine = &mut world.machines[usize::from(replica)];
    if let Some(process) = machine.process.as_mut().filter(|_| machine.isolation_count == 0) {
        open_connection(&mut process.connections, &mut world.counts.port, terminal, now, delay);
    }
}

/// The port judges `message` by its state at the departure, which saves an event for each request.
pub(super) fn send_to_replica(
    world: &mut World,
    terminal: TerminalIndex,
    replica: ReplicaId,
    message: ClientMessage,
    hedge_age: Option<Micros>,
) {
    let (now, delay) = (world.queue.now, world.get_terminal_delay(terminal, replica));
    let bank = world.workload.get_bank(terminal);
    let target = world.select_twin(bank.into(), replica).unwrap_or(replica.into());
    let (machine, counts) = (&mut world.machines[target], &mut world.counts.port);
    counts.message_count += 1;
    counts.foreign_count += usize::from(replica != bank);
    if machine.isolation_count > 0 {
        return;
    }
    let Some(process) = &mut machine.process else {
        let event =
            TerminalEvent::Disconnect { from: replica, failure: ConnectionFailure::Unreachable };
        return world.queue.schedule_after(2 * delay, WorldEvent::Terminal { terminal, event });
    };
    let connection = open_connection(&mut process.connections, counts, terminal, now, delay);
    let delay = delay + world.links.charge_terminal(now, replica);
    let arrival_delay = connection.ready_at.saturating_sub(now) + delay;
    let digest = message.compute_digest(&world.keys.committee.cluster_id);
    let (monitor, mut replies) = (&mut process.port_monitor, Vec::new());
    if machine.pause_count == 0 {
        let (packet_count, next_notice_at) =
            (PortMonitor::PACKETS_PER_DATAGRAM, &mut connection.next_notice_at);
        replies = monitor.inspect_message(now, &message, hedge_age, packet_count, next_notice_at);
        if monitor.get_admission().refuses_message(&message) {
            let digests = message.list_reply_digests(&world.keys.committee.cluster_id);
            replies.extend(
                digests.map(|digest| ServerMessage::Refusal { digest, reason: Refusal::Busy }),
            );
        } else if machine.is_byzantine && world.plan.client_port.has_false_notices {
            replies.extend(create_false_notice(digest, hedge_age.is_some()));
        }
    }
    let is_dropped = replies.iter().any(ServerMessage::is_final_reply);
    for reply in replies {
        if let ServerMessage::Notice { notice, .. } = reply {
            counts.redirect_count += usize::from(notice == Notice::Redirect);
            counts.decline_count += usize::from(notice == Notice::HedgeDeclined);
        }
        let event = TerminalEvent::Receive { from: replica, message: reply.into() };
        world.queue.schedule_after(arrival_delay + delay, WorldEvent::Terminal { terminal, event });
    }
    if !is_dropped {
        let delay = arrival_delay + machine.cpu.charge_verification(now, 1);
        let event = ProcessEvent::Submit { terminal, message: encode(&message).into() };
        world.schedule_for_process(delay, target, event);
    }
}

fn create_false_notice(digest: Digest, is_hedge: bool) -> Option<ServerMessage> {
    let notice = match digest.0[0] % 4 {
        0 => Notice::Redirect,
        1 => Notice::Delayed,
        _ => is_hedge.then_some(Notice::HedgeDeclined)?,
    };
    Some(ServerMessage::Notice { digest, notice })
}
