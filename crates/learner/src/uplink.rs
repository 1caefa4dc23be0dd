//! Fits the block interval to the members' uplinks.
//!
//! Votes and acks can fill a thin uplink. A replica then lengthens its tick, which delays every step
//! of a request. A longer interval saves as many bytes, and delays only the first two.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{DecisionInput, EpochConfiguration, MILLISECOND, Micros, ProtocolKind, SECOND};

use crate::arm::Arm;

/// The bytes on one link, with their share of packet headers: a vote or a header signature, the ack of
/// one batch, a lane's tip in a proposal, and the tokens and masked signatures of one block.
const VOTE_BYTES: u64 = 150;
const ACK_BYTES: u64 = 16;
const TIP_BYTES: u64 = 40;
const EARLY_RECEIPT_BYTES: u64 = 700;
/// The uplink's share for those bytes. It is below the share from which the tick grows.
const CONTROL_PERMILLE: u64 = 330;
const MAX_INTERVAL_US: Micros = 90 * MILLISECOND;
const MAX_BYTES_PER_S: u64 = 1 << 28;
/// Keeps every product within `u64`.
const MAX_LANE_RATE: u64 = 1_000;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Uplink {
    /// The capacity of the median member's.
    bytes_per_s: u64,
    /// The batches a second that each lane's requests and heartbeats would fill without an interval.
    lane_rates: Vec<u64>,
}

impl Uplink {
    pub fn new(replica_count: usize) -> Self {
        Self { bytes_per_s: MAX_BYTES_PER_S, lane_rates: vec![0; replica_count] }
    }

    /// Returns what a member that does not lead sends in a second, apart from requests.
    fn count_control_bytes(&self, arm: Arm, has_early_receipts: bool, interval_us: Micros) -> u64 {
        let block_bytes = VOTE_BYTES * (100 + arm.get_message_percent()) / 100
            + EARLY_RECEIPT_BYTES * u64::from(has_early_receipts);
        let blocks_per_s = SECOND / interval_us;
        let batches_per_s: u64 = self.lane_rates.iter().map(|&rate| rate.min(blocks_per_s)).sum();
        (block_bytes * blocks_per_s + ACK_BYTES * batches_per_s) * self.get_peer_count()
    }

    /// Returns what the leader's proposals add to that.
    fn count_proposal_bytes(&self, arm: Arm, interval_us: Micros) -> u64 {
        use ProtocolKind::*;
        let tip_count = match arm.protocol {
            Pbft | Zyzzyva | Sbft | CheapBft | Prime => self.lane_rates.len() as u64,
            // Each member proposes in turn.
            HotStuff2 => 1,
            Leaderless => 0,
        };
        TIP_BYTES * tip_count * self.get_peer_count() * SECOND / interval_us
    }

    fn get_peer_count(&self) -> u64 {
        self.lane_rates.len() as u64 - 1
    }

    /// Divides the traffic that the log shows by the reported utilisation.
    pub fn record_epoch(
        &mut self,
        configuration: &EpochConfiguration,
        input: &DecisionInput,
        request_bytes_per_s: u64,
        egress_permille: u32,
    ) {
        for (lane, rate) in self.lane_rates.iter_mut().enumerate() {
            let counts = [&input.lane_request_counts, &input.lane_batch_counts];
            let count = counts.iter().filter_map(|counts| counts.get(lane)).max().unwrap_or(&0);
            *rate = (u64::from(*count) * SECOND / input.duration_us.max(1)).min(MAX_LANE_RATE);
        }
        // Ticks can make blocks rarer than configured. Rounds have no proposer, but seal batches.
        let proposal_count = input.proposal_counts.iter().copied().map(u64::from).sum();
        let batch_counts = input.lane_batch_counts.iter().copied().map(u64::from);
        let interval_us = (input.duration_us / batch_counts.fold(proposal_count, u64::max).max(1))
            .clamp(configuration.block_interval_us, 10 * configuration.block_interval_us);
        let arm = Arm::from_configuration(configuration);
        let sent_bytes_per_s = request_bytes_per_s
            + self.count_control_bytes(arm, configuration.uses_early_receipts(), interval_us);
        // A stall leaves the links idle, so the estimate rises gradually.
        self.bytes_per_s = (sent_bytes_per_s * 1_000 / u64::from(egress_permille.max(1)))
            .clamp(1_000, MAX_BYTES_PER_S.min(2 * self.bytes_per_s));
    }

    /// Returns the shortest interval from `min_interval_us` on, in steps of 6%, whose blocks fit.
    pub fn fit_interval(
        &self,
        arm: Arm,
        has_early_receipts: bool,
        min_interval_us: Micros,
    ) -> Micros {
        let is_within_budget = |&interval_us: &Micros| {
            let bytes_per_s = self.count_control_bytes(arm, has_early_receipts, interval_us)
                + self.count_proposal_bytes(arm, interval_us);
            1_000 * bytes_per_s <= CONTROL_PERMILLE * self.bytes_per_s
        };
        std::iter::successors(Some(min_interval_us), |interval_us| Some(interval_us * 17 / 16))
            .take_while(|&interval_us| interval_us < MAX_INTERVAL_US)
            .find(is_within_budget)
            .unwrap_or(MAX_INTERVAL_US)
    }
}
