//! Faults in what the replica signs: slow and censoring leaders, and false reports.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use wulan_learner::Learner;
use wulan_replica::Hooks;
use wulan_types::{BatchId, Cut, Keyring, MILLISECOND, Micros, ReplicaId, Report, Tip};

use super::metrics::ReportPoisoner;
use super::{FaultSet, SharedFaults};
use crate::scenario::FaultKind;

/// A leader whose cut is withheld asks again sooner than this, so a longer gap means a new term.
const MAX_ASKING_GAP: Micros = 100 * MILLISECOND;

struct DelayedCut {
    tips: Vec<Tip>,
    release_at: Micros,
    asked_at: Micros,
}

/// The highest batch of each lane that the replica has sent or received.
#[derive(Clone, Default)]
pub(super) struct LatestTips(Arc<Mutex<BTreeMap<ReplicaId, Tip>>>);

impl LatestTips {
    pub fn record_batch(&self, id: &BatchId) {
        let mut tips = self.0.lock();
        let tip = tips.entry(id.lane).or_default();
        *tip = id.get_tip().max(*tip);
    }
}

pub(super) struct ByzantineHooks {
    pub latest_tips: LatestTips,
    keyring: Keyring,
    faults: SharedFaults,
    poisoner: ReportPoisoner,
    delayed_cut: Option<DelayedCut>,
    /// The tips that a correct leader would have proposed, oldest first.
    past_tips: VecDeque<(Micros, Vec<Tip>)>,
}

impl ByzantineHooks {
    pub fn new(keyring: Keyring, faults: SharedFaults) -> Self {
        Self {
            latest_tips: LatestTips::default(),
            keyring,
            faults,
            poisoner: ReportPoisoner::default(),
            delayed_cut: None,
            past_tips: VecDeque::new(),
        }
    }

    /// Gives the first f correct lanes their tips in `replacement`, or none.
    fn replace_victim_tips(&self, faults: &FaultSet, tips: &mut [Tip], replacement: &[Tip]) {
        let committee = &self.keyring.committee;
        for lane in faults.list_correct(committee).into_iter().take(committee.get_fault_bound()) {
            tips[usize::from(lane)] =
                replacement.get(usize::from(lane)).copied().unwrap_or_default();
        }
    }

    fn delay_lanes(&mut self, now: Micros, delay: Micros, faults: &FaultSet, tips: &mut [Tip]) {
        self.past_tips.push_back((now + delay, tips.to_vec()));
        while self.past_tips.get(1).is_some_and(|(release_at, _)| *release_at <= now) {
            self.past_tips.pop_front();
        }
        let released = self.past_tips.front().filter(|(release_at, _)| *release_at <= now);
        self.replace_victim_tips(faults, tips, released.map_or(&[], |(_, tips)| tips));
    }

    /// Returns the tips of `delay` ago, at most once in each `delay`.
    fn delay_tips(&mut self, now: Micros, delay: Micros, tips: Vec<Tip>) -> Option<Vec<Tip>> {
        self.delayed_cut.take_if(|delayed| now > delayed.asked_at + MAX_ASKING_GAP);
        let delayed = self.delayed_cut.get_or_insert(DelayedCut {
            tips,
            release_at: now + delay,
            asked_at: now,
        });
        delayed.asked_at = now;
        self.delayed_cut.take_if(|delayed| now >= delayed.release_at).map(|delayed| delayed.tips)
    }
}

impl Hooks for ByzantineHooks {
    fn adjust_report(&mut self, _: Micros, learner: &Learner, report: Report) -> Option<Report> {
        let faults = self.faults.load_faults();
        let Some(strategy) = faults.get_strategy() else { return Some(report) };
        Some(self.poisoner.poison_report(
            strategy,
            &faults.colluders,
            self.keyring.own_id,
            learner,
            report,
        ))
    }

    fn adjust_cut(&mut self, now: Micros, mut cut: Cut) -> Option<Cut> {
        let faults = self.faults.load_faults();
        if let Some(delay) = faults.get_delay(FaultKind::SlowLanes) {
            self.delay_lanes(now, delay, &faults, &mut cut.tips);
        }
        if faults.has_fault(FaultKind::ProposeUncertified) {
            let tips = self.latest_tips.0.lock();
            for (&lane, &tip) in tips.iter().filter(|(lane, _)| faults.colluders.contains(lane)) {
                cut.tips[usize::from(lane)] = tip;
            }
        }
        if faults.has_fault(FaultKind::Censor) {
            self.replace_victim_tips(&faults, &mut cut.tips, &[]);
        }
        if let Some(delay) = faults.get_delay(FaultKind::SlowLeader) {
            cut.tips = self.delay_tips(now, delay, cut.tips)?;
        }
        Some(cut)
    }
}
