//! One reference under retries, conflicts, two lifetimes that change, full tables, restricted keys and reservations.
//!
//! Each initial state observes one dated payment, and remembers what the ledger has told it.

use itertools::{Itertools, iproduct};
use stateright::{Model, Property};
use wulan_types::Lifetime;

use crate::Defect;

pub const SINGLE_SETTLEMENT: &str = "a dated payment settles at most once, and not after an answer";
pub const STABLE_ANSWER: &str = "a final answer never changes";
pub const FINAL_EXPIRY: &str = "an expired payment gets no other answer";
pub const SINGLE_VERDICT: &str = "all held records of a reference have one verdict";
pub const OPEN_RESERVATION: &str = "a payment is called reserved only while it is";
pub const CAPACITY: &str = "no table exceeds its capacity";

type Tick = u8;

const TICKS_PER_DAY: Tick = 2;
const MAX_OPEN_COUNT: usize = 2;

#[derive(Debug, Clone, Copy)]
pub struct ReferenceModel {
    pub tick_count: Tick,
    /// Each lifetime can change to any length from 1 tick to this.
    pub max_lifetime: Tick,
    pub capacity: usize,
    /// Whether payments that settle are reserved first.
    pub is_two_phase: bool,
    pub defect: Option<Defect>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Date {
    Undated,
    Day(Tick),
    AcceptedAt(Tick),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Payment {
    content: bool,
    date: Date,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Answer {
    Settled,
    Rejected,
    Conflict,
    /// Not final.
    Reserved,
}

/// What the accounts and the payment's terms make of a payment without a record.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Execution {
    Settlement,
    FinalRejection,
    RepeatableRejection,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Record {
    /// The content and its verdict. `None` for the record of another reference.
    verdict: Option<(bool, Answer)>,
    last_time: Tick,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Table {
    lifetime: Tick,
    horizon: Tick,
    records: Vec<Record>,
}

/// It may stay open for any time after its deadline, as a block times out only so many.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Reservation {
    payment: Payment,
    deadline: Tick,
    /// That of its record.
    last_time: Tick,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    now: Tick,
    tables: [Table; 2],
    reservations: Vec<Reservation>,
    observed: Payment,
    answer: Option<Answer>,
    has_expired: bool,
    has_failed_renewal: bool,
    violation: Option<&'static str>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    AdvanceTime,
    SetLifetime(Lifetime, Tick),
    PayOtherReference(Lifetime),
    Submit { payment: Payment, can_pay: bool, execution: Execution },
    Resolve { index: usize, is_accepted: bool },
}

impl Payment {
    /// Returns the lifetime, and the first and the last time of the date.
    fn convert_date(self) -> (Lifetime, Tick, Tick) {
        match self.date {
            Date::Undated => (Lifetime::Standard, 0, 0),
            Date::Day(day) => {
                (Lifetime::Standard, day * TICKS_PER_DAY, (day + 1) * TICKS_PER_DAY - 1)
            }
            Date::AcceptedAt(time) => (Lifetime::Instant, time, time),
        }
    }
}

impl Table {
    fn get_next_time(&self, last_time: Tick, now: Tick) -> Tick {
        self.records.iter().map(|own| own.last_time).fold(last_time.max(now), Tick::max)
    }
}

impl State {
    fn record_answer(&mut self, payment: Payment, answer: Answer, moves_money: bool) {
        if payment != self.observed {
            return;
        }
        if answer == Answer::Reserved {
            let is_open =
                self.reservations.iter().any(|own| own.payment.content == payment.content);
            self.violation =
                self.violation.or((!is_open || self.answer.is_some()).then_some(OPEN_RESERVATION));
        } else if moves_money && self.answer.is_some() {
            self.violation = Some(SINGLE_SETTLEMENT);
        } else if self.has_expired {
            self.violation = Some(FINAL_EXPIRY);
        } else if *self.answer.get_or_insert(answer) != answer {
            self.violation = Some(STABLE_ANSWER);
        }
    }
}

impl ReferenceModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn append_record(&self, state: &mut State, lifetime: Lifetime, mut record: Record) -> bool {
        record.last_time =
            state.tables[lifetime as usize].get_next_time(record.last_time, state.now);
        let records = &mut state.tables[lifetime as usize].records;
        let has_capacity = records.len() < self.capacity;
        records.extend(has_capacity.then_some(record));
        has_capacity
    }

    fn submit_payment(
        &self,
        state: &mut State,
        payment: Payment,
        can_pay: bool,
        execution: Execution,
    ) {
        let (lifetime, first_time, last_time) = payment.convert_date();
        if payment.date != Date::Undated
            && last_time < state.tables[lifetime as usize].horizon
            && !self.has_defect(Defect::PaymentNeverExpires)
        {
            state.has_expired |= payment == state.observed;
            return;
        }
        if first_time > state.now + 1 {
            return;
        }
        let has_one_table = self.has_defect(Defect::LookupInOwnTable);
        let verdict =
            (Lifetime::ALL.into_iter().filter(|&other| other == lifetime || !has_one_table))
                .flat_map(|other| &state.tables[other as usize].records)
                .filter_map(|record| record.verdict)
                // A resolution is later than its reservation.
                .min_by_key(|&(_, answer)| answer == Answer::Reserved);
        let Some((content, first_answer)) = verdict else {
            let answer = match execution {
                Execution::Settlement if self.is_two_phase => {
                    return self.reserve_payment(state, payment);
                }
                Execution::Settlement => Answer::Settled,
                Execution::FinalRejection => Answer::Rejected,
                Execution::RepeatableRejection => return,
            };
            let last_time =
                if self.has_defect(Defect::RecordDatedByExecution) { 0 } else { last_time };
            let record = Record { verdict: Some((payment.content, answer)), last_time };
            if (can_pay && self.append_record(state, lifetime, record))
                || (answer == Answer::Rejected && self.has_defect(Defect::UnrecordedFinalRejection))
            {
                state.record_answer(payment, answer, answer == Answer::Settled);
            }
            return;
        };
        let answer = if content == payment.content { first_answer } else { Answer::Conflict };
        let counts_both_tables = self.has_defect(Defect::CoveredByOtherLifetime);
        let is_covered =
            (Lifetime::ALL.into_iter().filter(|&other| other == lifetime || counts_both_tables))
                .flat_map(|other| &state.tables[other as usize].records)
                .any(|record| record.verdict.is_some() && record.last_time >= last_time);
        if is_covered
            || self.has_defect(Defect::NoRenewal)
            || (answer == Answer::Conflict && self.has_defect(Defect::NoRenewalAfterConflict))
            || (can_pay
                && (first_answer != Answer::Reserved
                    || self.has_defect(Defect::RenewedReservation))
                && self.append_record(state, lifetime, Record { verdict, last_time }))
            || self.has_defect(if can_pay {
                Defect::AnswerInFullTable
            } else {
                Defect::AnswerToRestrictedKey
            })
        {
            state.record_answer(payment, answer, false);
        } else {
            state.has_failed_renewal = payment == state.observed;
        }
    }

    fn reserve_payment(&self, state: &mut State, payment: Payment) {
        let (lifetime, _, last_time) = payment.convert_date();
        let table = &state.tables[lifetime as usize];
        let start_time = if payment.date == Date::Undated { state.now } else { last_time };
        let reservation = Reservation {
            payment,
            deadline: start_time + table.lifetime,
            last_time: table.get_next_time(last_time, state.now),
        };
        let record = Record { verdict: Some((payment.content, Answer::Reserved)), last_time };
        if state.reservations.len() < MAX_OPEN_COUNT
            && (self.has_defect(Defect::UnrecordedReservation)
                || self.append_record(state, lifetime, record))
        {
            state.reservations.push(reservation);
            state.record_answer(payment, Answer::Reserved, false);
        }
    }

    /// Without `is_accepted`, the payment is declined, cancelled or timed out.
    fn resolve_reservation(&self, state: &mut State, index: usize, is_accepted: bool) {
        let Reservation { payment, deadline, last_time } = state.reservations.remove(index);
        let (lifetime, _, payment_time) = payment.convert_date();
        let table = &mut state.tables[lifetime as usize];
        let has_expired = payment.date != Date::Undated && payment_time < table.horizon;
        let is_settled = is_accepted
            && state.now <= deadline
            && (!has_expired || self.has_defect(Defect::AcceptanceAfterExpiry));
        let answer = if is_settled { Answer::Settled } else { Answer::Rejected };
        if (last_time >= table.horizon || self.has_defect(Defect::ResolutionOfExpiredRecord))
            && !self.has_defect(Defect::UnrecordedResolution)
        {
            let last_time = table.get_next_time(last_time, state.now);
            table.records.push(Record { verdict: Some((payment.content, answer)), last_time });
        }
        // A timeout agrees with an expiry.
        if is_settled || !has_expired {
            state.record_answer(payment, answer, is_settled);
        }
    }

    fn list_payments(&self) -> impl Iterator<Item = Payment> + use<> {
        let days = (0..self.tick_count.div_ceil(TICKS_PER_DAY)).map(Date::Day);
        let dates = days.chain((0..self.tick_count).map(Date::AcceptedAt)).chain([Date::Undated]);
        iproduct!(dates, [false, true]).map(|(date, content)| Payment { content, date })
    }
}

impl Model for ReferenceModel {
    type State = State;
    type Action = Action;

    /// The two contents are symmetric, so only one is observed.
    fn init_states(&self) -> Vec<State> {
        let create_state = |observed| State {
            now: 0,
            tables: [self.max_lifetime, 1].map(|lifetime| Table {
                lifetime,
                horizon: 0,
                records: Vec::new(),
            }),
            reservations: Vec::new(),
            observed,
            answer: None,
            has_expired: false,
            has_failed_renewal: false,
            violation: None,
        };
        self.list_payments()
            .filter(|payment| payment.content && payment.date != Date::Undated)
            .map(create_state)
            .collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.now + 1 < self.tick_count).then_some(Action::AdvanceTime));
        for lifetime in Lifetime::ALL {
            actions.push(Action::PayOtherReference(lifetime));
            actions.extend(
                (1..=self.max_lifetime).map(|length| Action::SetLifetime(lifetime, length)),
            );
        }
        for (index, is_accepted) in iproduct!(0..state.reservations.len(), [false, true]) {
            actions.push(Action::Resolve { index, is_accepted });
        }
        let attempts = [
            (true, Execution::Settlement),
            (true, Execution::FinalRejection),
            (true, Execution::RepeatableRejection),
            (false, Execution::FinalRejection),
        ];
        for (payment, (can_pay, execution)) in iproduct!(self.list_payments(), attempts) {
            actions.push(Action::Submit { payment, can_pay, execution });
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = State { has_failed_renewal: false, ..previous.clone() };
        match action {
            Action::AdvanceTime => state.now += 1,
            Action::SetLifetime(lifetime, length) => {
                state.tables[lifetime as usize].lifetime = length
            }
            Action::PayOtherReference(lifetime) => {
                self.append_record(&mut state, lifetime, Record { verdict: None, last_time: 0 });
            }
            Action::Resolve { index, is_accepted } => {
                self.resolve_reservation(&mut state, index, is_accepted)
            }
            Action::Submit { payment, can_pay, execution } => {
                self.submit_payment(&mut state, payment, can_pay, execution);
            }
        }
        for Table { lifetime, horizon, records } in &mut state.tables {
            let min_horizon = if self.has_defect(Defect::DecreasingHorizon) { 0 } else { *horizon };
            *horizon = state.now.saturating_sub(*lifetime).max(min_horizon);
            records.retain(|record| record.last_time >= *horizon);
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always(SINGLE_SETTLEMENT, |_, state| state.violation != Some(SINGLE_SETTLEMENT)),
            always(STABLE_ANSWER, |_, state| state.violation != Some(STABLE_ANSWER)),
            always(FINAL_EXPIRY, |_, state| state.violation != Some(FINAL_EXPIRY)),
            always(SINGLE_VERDICT, |_, state| {
                (state.tables.iter().flat_map(|table| &table.records))
                    .filter_map(|record| record.verdict)
                    .filter(|&(_, answer)| answer != Answer::Reserved)
                    .all_equal()
            }),
            always(CAPACITY, |model, state| {
                // The record of a resolution needs no capacity.
                let limit = model.capacity + usize::from(model.is_two_phase) * MAX_OPEN_COUNT;
                state.tables.iter().all(|table| table.records.len() <= limit)
            }),
            always(OPEN_RESERVATION, |_, state| state.violation != Some(OPEN_RESERVATION)),
            always("an answered payment needs no renewal", |_, state| {
                !(state.has_failed_renewal && state.answer.is_some())
            }),
            sometimes("a renewal fails", |_, state| state.has_failed_renewal),
            sometimes("a settled payment expires", |_, state| {
                state.has_expired && state.answer == Some(Answer::Settled)
            }),
            sometimes("a payment conflicts with a record in both tables", |_, state| {
                let has_record =
                    |table: &Table| table.records.iter().any(|record| record.verdict.is_some());
                state.answer == Some(Answer::Conflict) && state.tables.iter().all(has_record)
            }),
        ]
    }
}
