//! One reference under retries, conflicts, two lifetimes that change, full tables and restricted keys.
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
pub const CAPACITY: &str = "no table exceeds its capacity";

type Tick = u8;

const TICKS_PER_DAY: Tick = 2;

#[derive(Debug, Clone, Copy)]
pub struct ReferenceModel {
    pub tick_count: Tick,
    /// Each lifetime can change to any length from 1 tick to this.
    pub max_lifetime: Tick,
    pub capacity: usize,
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

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    now: Tick,
    tables: [Table; 2],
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
}

impl State {
    fn record_answer(&mut self, payment: Payment, answer: Answer, moves_money: bool) {
        if payment != self.observed {
            return;
        }
        if moves_money && self.answer.is_some() {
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
        let records = &mut state.tables[lifetime as usize].records;
        record.last_time = records
            .iter()
            .map(|own| own.last_time)
            .fold(record.last_time.max(state.now), Tick::max);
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
        let (lifetime, first_time, last_time) = match payment.date {
            Date::Undated => (Lifetime::Standard, 0, 0),
            Date::Day(day) => {
                (Lifetime::Standard, day * TICKS_PER_DAY, (day + 1) * TICKS_PER_DAY - 1)
            }
            Date::AcceptedAt(time) => (Lifetime::Instant, time, time),
        };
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
                .find_map(|record| record.verdict);
        let Some((content, first_answer)) = verdict else {
            let answer = match execution {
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
            || (can_pay && self.append_record(state, lifetime, Record { verdict, last_time }))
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
                    .all_equal()
            }),
            always(CAPACITY, |model, state| {
                state.tables.iter().all(|table| table.records.len() <= model.capacity)
            }),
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
