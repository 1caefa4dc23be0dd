//! What the adversary does in one run. Each part is independent of the others.

use serde::{Deserialize, Serialize};
use wulan_types::{Micros, ReplicaId};

use crate::scenario::Fault;
use crate::simulation::Traffic;

/// The behaviours of the members that the adversary controls, and how that set changes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Strategy {
    /// Taken in order. Each waits until fewer than f members are faulty, unless it is a repair.
    pub steps: Vec<Step>,
    /// `None` leaves the proposals to the member's own process.
    pub leader: Option<LeaderStrategy>,
    /// `None` leaves the rounds of a leaderless view to the members' own processes.
    pub rounds: Option<RoundStrategy>,
    /// The first rule that matches a message applies.
    pub delivery_rules: Vec<DeliveryRule>,
    /// Byzantine faults of the scenario schema, for every controlled member whatever their
    /// `replicas`.
    pub faults: Vec<Fault>,
    /// The time between the requests of the controlled banks' terminals and admin keys, if any.
    pub request_interval_us: Option<Micros>,
}

/// One change of the faulty set.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    pub action: StepAction,
    /// The time between the choice of the target and the action. Delivery rules can name the target.
    pub delay_us: Micros,
    /// Whether the step waits until the network is stable. Only a compromise is taken that late.
    pub is_late: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StepAction {
    /// Takes the target's keys.
    Compromise(Target),
    /// Destroys the target's disk. It counts as faulty until it has rejoined and caught up.
    Wipe(Target),
    /// Wipes the member that was compromised first, and gives up its keys.
    Repair,
    /// The operators replace the keys of that member instead. The thief keeps the old ones.
    ReplaceKeys,
}

/// A correct member.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// The first correct one in the current leader order, from the current leader on.
    NextLeader,
    Random,
}

/// How a controlled member leads.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LeaderStrategy {
    /// The probability that it proposes nothing in a view.
    pub skip_fraction: f64,
    /// The time between its proposals, as a multiple of the block interval. Zero ignores pacing.
    pub interval_factor: f64,
    /// How many slots it proposes above the executed one.
    pub window_slots: u64,
    pub closing: Closing,
    /// How many slots it proposes after the one that closes the epoch. They will be void.
    pub void_slot_count: u64,
    pub tips: TipChoice,
    pub void_tips: TipChoice,
    /// The delay of the first of several proposals that it creates together.
    pub reorder_delay_us: Micros,
    /// Whether all controlled members ack each proposed tip and vote for each cut, unchecked.
    pub has_blind_support: bool,
}

/// How the controlled members behave in a leaderless view. They relay no header.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundStrategy {
    pub attack: RoundAttack,
    /// The probability that a header is attacked.
    pub attacked_fraction: f64,
    /// Whether only rounds after the decision block are attacked, which no decision's input shows.
    pub waits_for_decision: bool,
    /// How many correct replicas get a late header, none or a fork.
    pub victim_count: usize,
    pub votes: VoteAttack,
}

/// What happens to a round header.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoundAttack {
    Delay(Micros),
    Withhold,
    /// The victims get a header without tips.
    Fork,
    /// All replicas get a header without tips.
    OmitTips,
    /// It names a batch, of any lane, that does not exist.
    NameMissingTip,
    /// It is signed for a round that is this much higher.
    RunAhead(u64),
    /// Its executed slot and its count of closing rounds have this value.
    FalseProgress(u64),
}

/// What replaces the controlled members' votes in view 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VoteAttack {
    None,
    Withhold,
    /// Each correct replica gets prepare and commit votes for whichever cut it has voted for.
    Echo,
}

/// Which cuts have `closes_epoch` set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Closing {
    AfterDecision,
    Always,
    Never,
}

/// Which tips a cut has.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TipChoice {
    /// The acks that a tip needs, with one counted for every controlled member.
    pub ack_count: usize,
    pub victim_lanes: Vec<ReplicaId>,
    /// How old the victims' tips are. `None` leaves them out.
    pub victim_age_us: Option<Micros>,
}

/// Delays or drops a class of messages. Those of correct senders are exempt after the healing, and
/// those between controlled members always.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeliveryRule {
    pub traffic: Traffic,
    /// A relayed batch also matches by its lane.
    pub senders: Group,
    pub receivers: Group,
    /// `None` drops the message.
    pub delay_us: Option<Micros>,
}

/// A set of members, which may change during the run.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Group {
    All,
    Controlled,
    /// The target of the next step.
    Target,
    AllButTarget,
    List(Vec<ReplicaId>),
}
