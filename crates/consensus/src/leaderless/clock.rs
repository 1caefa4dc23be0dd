//! When a member seals its next round.
//!
//! All members should seal a round at the same real time, because each waits for the last. A header
//! left its sender half a round trip before it arrived, which shows the sender's schedule on the
//! local monotonic clock. Each member moves towards the midpoint of the schedules that remain
//! without the f earliest and the f latest, so faulty members cannot pull it outside the correct ones.

use wulan_types::{Micros, ReplicaId, SECOND, Slot};

fn clamp_interval(interval: Micros) -> Micros {
    interval.clamp(2, SECOND)
}

pub struct RoundClock {
    interval: Micros,
    fault_bound: usize,
    next_round: Slot,
    due_at: Micros,
    is_paused: bool,
    /// The first round after the latest pause. Earlier rounds say nothing about the schedule.
    resumed_round: Slot,
    /// Each member's highest round, and the estimated local time at which it was sealed.
    samples: Vec<(Slot, Micros)>,
}

impl RoundClock {
    pub fn new(replica_count: usize, interval: Micros, first_round_at: Micros) -> Self {
        Self {
            interval: clamp_interval(interval),
            fault_bound: wulan_types::get_fault_bound(replica_count),
            next_round: 1,
            due_at: first_round_at,
            is_paused: false,
            resumed_round: 1,
            samples: vec![(0, 0); replica_count],
        }
    }

    pub fn set_interval(&mut self, interval: Micros) {
        self.interval = clamp_interval(interval);
    }

    /// Returns how many whole rounds fit in `duration`.
    pub fn count_rounds(&self, duration: Micros) -> Slot {
        duration / self.interval
    }

    pub fn get_next_round(&self) -> Slot {
        self.next_round
    }

    /// Returns when the next round is due, unless it is overdue and was not sealed.
    pub fn get_deadline(&self) -> Option<Micros> {
        (!self.is_paused).then_some(self.due_at)
    }

    /// Returns when `round` is or was due on the current schedule.
    pub fn get_due_time(&self, round: Slot) -> Micros {
        self.extrapolate_time((self.next_round, self.due_at), round)
    }

    fn extrapolate_time(&self, (known_round, time): (Slot, Micros), round: Slot) -> Micros {
        let distance = round.abs_diff(known_round).saturating_mul(self.interval);
        match round >= known_round {
            true => time.saturating_add(distance),
            false => time.saturating_sub(distance),
        }
    }

    pub fn record_sample(&mut self, member: ReplicaId, round: Slot, sealed_at: Micros) {
        if let Some(sample) = self.samples.get_mut(usize::from(member))
            && round > sample.0
        {
            *sample = (round, sealed_at);
        }
    }

    /// Returns how many peers have sealed the next round or a later one.
    pub fn count_members_ahead(&self) -> usize {
        self.count_members_at(self.next_round)
    }

    fn count_members_at(&self, min_round: Slot) -> usize {
        self.samples.iter().filter(|(round, _)| *round >= min_round).count()
    }

    pub fn is_round_due(&self, now: Micros) -> bool {
        now >= self.due_at || self.count_members_ahead() > self.fault_bound
    }

    /// Omits the rounds up to `round`.
    pub fn skip_rounds(&mut self, round: Slot) {
        self.next_round = self.next_round.max(round + 1);
    }

    /// Records that the due round was not sealed. The schedule restarts when it is.
    pub fn pause_rounds(&mut self) {
        self.is_paused = true;
    }

    /// Records that the next round was sealed `now`, and schedules the one after it. `delay` is the
    /// one-way delay to a quorum.
    pub fn advance_round(&mut self, now: Micros, delay: Micros) {
        if std::mem::take(&mut self.is_paused) {
            (self.due_at, self.resumed_round) = (now, self.next_round);
        }
        // Overdue rounds are made up only as far as f + 1 peers can have sealed them. The others
        // would be empty blocks, whose cost can make the next epoch's rounds overdue again.
        let expected_round = self.next_round.saturating_sub(delay / self.interval);
        if self.count_members_at(expected_round) <= self.fault_bound {
            wulan_types::mark_coverage(
                "overdue_rounds_are_skipped",
                self.due_at + self.interval < now,
            );
            self.due_at = self.due_at.max(now.saturating_sub(self.interval / 2));
        }
        self.next_round += 1;
        let own_time = self.due_at.min(now) + self.interval;
        let predict_time = |&sample: &(Slot, Micros)| match sample.0 >= self.resumed_round {
            true => self.extrapolate_time(sample, self.next_round),
            false => own_time,
        };
        let mut times: Vec<_> = self.samples.iter().map(predict_time).collect();
        times.sort_unstable();
        let midpoint = times[self.fault_bound].midpoint(times[times.len() - 1 - self.fault_bound]);
        // The samples are one delay old, so a full step would oscillate. The bounds limit the harm
        // of a round trip estimate that lags behind a change.
        self.due_at = (own_time.midpoint(midpoint))
            .clamp(own_time - self.interval / 2, own_time + self.interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overdue_rounds_are_made_up_only_as_far_as_the_peers_can_be() {
        let (interval, delay, now) = (10, 30, 1_000);
        for (peer_round, expected_count) in [(0, 4), (20, 24)] {
            let mut clock = RoundClock::new(4, interval, 0);
            clock.record_sample(1, 300, now);
            (2..4).for_each(|member| clock.record_sample(member, peer_round, now - delay));
            while clock.is_round_due(now) {
                clock.advance_round(now, delay);
            }
            assert_eq!(clock.get_next_round() - 1, expected_count);
        }
    }
}
