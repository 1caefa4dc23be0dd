//! The rule of references in plain maps, for the ledger's property test and the lab's checker. It shares
//! no code with the ledger, and compares payments by hashes of its own, so that tens of millions
//! fit in memory.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZeroU16;
use std::sync::LazyLock;

use foldhash::{HashMap, HashMapExt};

use crate::Rejection::{
    BankSuspended, ContentNotComparable, DeadlinePassed, InvalidArgument, NotAuthorized,
    PaymentExpired, PaymentPostdated, RecordNotRenewed, ReferenceConflict, ReferenceTableFull,
    ReturnWindowEnded,
};
use crate::{
    Access, BankId, ConsortiumAction, Digest, EntryPosition, Genesis, Lifetime, Micros, Operation,
    Outcome, PaymentDate, PublicKey, ReferenceLimits, Rules, SECOND, TimeZone,
};

const MAX_LEAD: Micros = 10 * SECOND;
const MAX_DAY_US: Micros = 26 * 3_600 * SECOND;
static EMPTY_DIGEST: LazyLock<Digest> = LazyLock::new(|| crate::hash_remittance(b""));

/// Two hashes of a reference or a list's name.
type Key = [u64; 2];

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn compute_key(recall_kind: Option<u8>, reference: &str) -> Key {
    [0u64, 1].map(|seed| compute_hash((seed, recall_kind, reference)))
}

#[derive(Clone)]
enum Content {
    /// `details` is the hash of the tag, or without one that of the remittance.
    Payment { fields: u32, details: u64, tag_rule: Option<NonZeroU16>, is_bare: bool },
    /// A list or an import.
    Other(Box<Operation>),
}

impl Content {
    fn is_iso_transaction(&self) -> bool {
        matches!(self, Self::Payment { tag_rule: Some(rule), .. } if rule.get() == 2 || rule.get() & 0x8003 == 0x8002)
    }

    fn from_operation(operation: &Operation) -> Self {
        let Some(remittance_digest) = operation.get_details().map(|own| &own.remittance_digest)
        else {
            return Self::Other(operation.clone().into());
        };
        let credit = operation
            .get_return()
            .map(|own| crate::encode(&(own.get_original_position(), own.reason)));
        let tag = operation.get_terms().content_tag;
        Self::Payment {
            fields: compute_hash((operation.get_endpoints(), credit)) as u32,
            details: compute_hash(tag.map_or(*remittance_digest, |tag| tag.digest)),
            tag_rule: tag.and_then(|tag| NonZeroU16::new(tag.rule.0)),
            is_bare: tag.is_none() && *remittance_digest == *EMPTY_DIGEST,
        }
    }
}

/// The entry that decided a key.
#[derive(Clone)]
struct Record {
    content: Content,
    position: EntryPosition,
    outcome: Outcome,
    /// The start of a payment's date, or zero if the rules do not record it.
    stated_time: Micros,
}

#[derive(Clone)]
struct Table {
    limits: ReferenceLimits,
    payment_horizon: Micros,
    record_horizon: Micros,
    /// The lifetime and the last time of the records from before a change of the limits.
    earlier_records: Option<(Micros, Micros)>,
    /// Each key's record, with the last time of its latest copy.
    records: HashMap<Key, (Record, Micros)>,
    /// Every held copy, in order of expiry.
    queue: VecDeque<(Micros, Key)>,
    /// `None` unless expired copies are retained.
    retention_horizon: Option<Micros>,
    /// The expired copies that are retained, likewise in order.
    retained_queue: VecDeque<(Micros, Key)>,
    /// The start of the time in which retained copies count towards the capacity and the shares.
    counts_retained_since: Option<Micros>,
    /// How long they are then retained.
    retention_us: Micros,
    /// The count of all copies that have expired, retained or not.
    expired_count: usize,
    /// The copies of each key in both queues that precede the one in `records`.
    earlier_copies: HashMap<Key, VecDeque<(Record, Micros)>>,
    /// The records from the genesis, which precede `queue` and never expire.
    synthetic_count: usize,
    /// Each signer's counts of copies, by the last time of their bucket.
    buckets: HashMap<PublicKey, Vec<(Micros, usize)>>,
}

impl Table {
    fn get_last_time(&self) -> Option<Micros> {
        (self.synthetic_count > 0).then_some(Micros::MAX).or(self.queue.back().map(|copy| copy.0))
    }

    fn advance_time(&mut self, time: Micros) {
        self.payment_horizon = self.payment_horizon.max(time.saturating_sub(self.limits.window_us));
        self.earlier_records
            .take_if(|(window_us, last_time)| time > last_time.saturating_add(*window_us));
        let limit =
            self.earlier_records.map_or(time, |(window_us, _)| time.saturating_sub(window_us));
        let horizon = self.record_horizon.max(self.payment_horizon.min(limit));
        self.record_horizon = horizon;
        while let Some(copy) = self.queue.pop_front_if(|(last_time, _)| *last_time < horizon) {
            self.retained_queue.push_back(copy);
            self.expired_count += 1;
        }
        self.drop_copies(self.retention_horizon.unwrap_or(horizon));
    }

    fn drop_copies(&mut self, horizon: Micros) {
        while let Some((_, key)) = self.retained_queue.pop_front_if(|copy| copy.0 < horizon) {
            match self.earlier_copies.get_mut(&key) {
                None => _ = self.records.remove(&key),
                Some(copies) if copies.len() == 1 => _ = self.earlier_copies.remove(&key),
                Some(copies) => _ = copies.pop_front(),
            }
        }
    }

    /// Retains the copies from `min_time` on. `capacity` counts whole groups of 64 copies.
    fn limit_retention(&mut self, min_time: Micros, capacity: u32) {
        let retained_count = self.expired_count % 64 + (capacity as usize).next_multiple_of(64);
        let last_excess = self.retained_queue.iter().nth_back(retained_count);
        let last_excess = last_excess.filter(|_| self.counts_retained_since.is_none());
        let horizon = last_excess.map_or(0, |copy| copy.0 + 1).max(min_time);
        self.retention_horizon = self.retention_horizon.max(Some(horizon.min(self.record_horizon)));
        self.drop_copies(self.retention_horizon.unwrap_or(0));
    }

    fn set_limits(&mut self, limits: ReferenceLimits, time: Micros) {
        let window_us =
            self.earlier_records.map_or(0, |earlier| earlier.0).max(self.limits.window_us);
        self.earlier_records = self.get_last_time().map(|last_time| (window_us, last_time));
        self.limits = limits;
        self.advance_time(time);
    }

    fn get_buckets(&mut self, signer: PublicKey) -> &mut Vec<(Micros, usize)> {
        let horizon = (self.counts_retained_since.zip(self.retention_horizon))
            .map_or(self.record_horizon, |(start, horizon)| start.max(horizon));
        let buckets = self.buckets.entry(signer).or_default();
        buckets.retain(|&(last_time, _)| last_time >= horizon);
        buckets
    }

    fn add_record(&mut self, signer: PublicKey, key: Key, record: Record, last_time: Micros) {
        let last_time = last_time.max(self.get_last_time().unwrap_or(0));
        let bucket_end = last_time.saturating_add(self.limits.window_us.max(self.retention_us) / 3);
        let buckets = self.get_buckets(signer);
        match &mut buckets[..] {
            [.., (end, count)] if *end >= last_time => *count += 1,
            [_, _, _, _, latest] => *latest = (bucket_end, latest.1 + 1),
            _ => buckets.push((bucket_end, 1)),
        }
        self.queue.push_back((last_time, key));
        if let Some(copy) = self.records.insert(key, (record, last_time)) {
            self.earlier_copies.entry(key).or_default().push_back(copy);
        }
    }
}

fn is_uuid(operation: &Operation) -> bool {
    let text = operation.get_reference().map_or("", |reference| reference.as_str());
    text.split('-').map(str::len).eq([8, 4, 4, 4, 12])
        && text.chars().all(|own| own == '-' || own.is_ascii_hexdigit())
}

fn get_table_index(operation: &Operation) -> usize {
    let has_time = matches!(operation.get_terms().date, Some(PaymentDate::AcceptedAt(_)));
    usize::from(has_time && !matches!(operation, Operation::Return(_) | Operation::Recall(_)))
}

/// A request that reads or writes a record.
pub struct ModelRequest<'a> {
    pub signer: PublicKey,
    pub access: Access,
    pub is_bank_suspended: bool,
    pub operation: &'a Operation,
    pub position: EntryPosition,
}

impl ModelRequest<'_> {
    fn get_key_and_date(&self) -> Option<(Key, Option<PaymentDate>)> {
        let date = match self.operation {
            Operation::DeclareList(list) => {
                return Some((
                    [2u8, 3]
                        .map(|seed| compute_hash(crate::encode(&(seed, list.list_id, list.date)))),
                    Some(PaymentDate::Day(list.date)),
                ));
            }
            Operation::ImportVerdict(import) => import.date,
            operation => operation.get_terms().date,
        };
        let kind = self.operation.get_recall().map(|recall| recall.kind as u8);
        Some((compute_key(kind, self.operation.get_reference()?.as_str()), date))
    }

    /// Returns the key of the reference without its white space, unless this is a recall.
    fn find_second_key(&self) -> Option<Key> {
        let text = self.operation.get_reference()?.as_str();
        (text.contains(char::is_whitespace) && self.operation.get_recall().is_none())
            .then(|| compute_key(None, &text.replace(char::is_whitespace, "")))
    }

    fn get_table_index(&self) -> usize {
        get_table_index(self.operation)
    }

    /// Returns whether it has the content of `first`, or `None` if the two cannot be compared.
    fn has_content_of(&self, first: &Content) -> Option<bool> {
        match (first, Content::from_operation(self.operation)) {
            (Content::Other(first), _) => self.is_repeat_of(first),
            (_, Content::Other(_)) => Some(true),
            (
                &Content::Payment {
                    fields: first_fields,
                    details: first_details,
                    tag_rule: first_rule,
                    is_bare: was_bare,
                },
                Content::Payment { fields, details, tag_rule, is_bare },
            ) => {
                let hides_remittance = |rule: Option<NonZeroU16>| {
                    rule.is_some_and(|rule| rule.get() & 0x8003 == 0x8000)
                };
                let is_equal = |details| (fields, details) == (first_fields, first_details);
                if (was_bare && hides_remittance(tag_rule))
                    || (is_bare && hides_remittance(first_rule))
                {
                    Some(false)
                } else if first_rule == tag_rule {
                    Some(is_equal(details))
                } else if first_rule.is_none() && tag_rule?.get() < 0x8000 {
                    let digest = self.operation.get_details()?.remittance_digest;
                    is_equal(compute_hash(digest)).then_some(true)
                } else {
                    None
                }
            }
        }
    }

    /// The same if `first` is a list or an import.
    fn is_repeat_of(&self, first: &Operation) -> Option<bool> {
        match (first, self.operation) {
            (Operation::ImportVerdict(import), _) => (import.rejection.is_some()
                && self.access.can_read_account(import.from))
            .then_some(true),
            (Operation::DeclareList(first), Operation::DeclareList(own)) => {
                (first.rows.rule == own.rows.rule).then_some(first == own)
            }
            _ => Some(true),
        }
    }
}

/// The references of all banks.
#[derive(Clone, Default)]
pub struct ReferenceModel {
    /// Those of the next block.
    pub rules: Rules,
    time: Micros,
    /// By bank, the standard and the instant one.
    tables: Vec<[Table; 2]>,
    share_percents: Vec<u8>,
    time_zone: TimeZone,
    /// The earlier zones, each with the time of its replacement.
    replaced_zones: Vec<(TimeZone, Micros)>,
}

impl ReferenceModel {
    pub fn new(genesis: &Genesis) -> Self {
        let create_table = |bank, lifetime| {
            let synthetic_count = match lifetime {
                Lifetime::Standard => {
                    genesis.parameters.synthetic_reference_count / genesis.members.len() as u32
                }
                Lifetime::Instant => 0,
            };
            let mut limits = genesis.get_reference_limits(BankId(bank), lifetime);
            limits = ReferenceLimits::new(
                limits.window_us,
                limits.get_capacity() + u64::from(synthetic_count),
            );
            Table {
                limits,
                payment_horizon: 0,
                record_horizon: 0,
                earlier_records: None,
                records: HashMap::new(),
                queue: VecDeque::new(),
                retention_horizon: None,
                retained_queue: VecDeque::new(),
                counts_retained_since: None,
                retention_us: 0,
                expired_count: 0,
                earlier_copies: HashMap::new(),
                synthetic_count: synthetic_count as usize,
                buckets: HashMap::new(),
            }
        };
        let banks = 0..genesis.members.len() as u16;
        Self {
            tables: banks
                .map(|bank| Lifetime::ALL.map(|lifetime| create_table(bank, lifetime)))
                .collect(),
            rules: Rules::from_version(genesis.parameters.get_initial_rules_version()),
            share_percents: vec![50; genesis.members.len()],
            time_zone: genesis.parameters.time_zone.clone().unwrap_or_default(),
            ..Self::default()
        }
    }

    pub fn start_block(&mut self, ledger_time: Micros) {
        let parent_time = std::mem::replace(&mut self.time, ledger_time);
        for [standard, instant] in &mut self.tables {
            if self.rules.keeps_all_records && instant.counts_retained_since.is_none() {
                instant.counts_retained_since = Some(parent_time);
                instant.retention_us = standard.limits.window_us + MAX_DAY_US;
                instant.limits.capacity += standard.limits.capacity * u32::from(parent_time > 0);
            }
            if self.rules.retains_instant_records {
                instant.retention_horizon.get_or_insert(instant.record_horizon);
            }
            standard.advance_time(ledger_time);
            instant.advance_time(ledger_time);
            if self.rules.retains_instant_records {
                let min_time = standard.record_horizon.saturating_sub(MAX_DAY_US);
                instant.limit_retention(min_time, standard.limits.capacity);
            }
        }
    }

    /// Applies a valid action, if it concerns references.
    pub fn apply_action(&mut self, action: &ConsortiumAction) {
        match *action {
            ConsortiumAction::SetReferenceLimits { bank, limits } => {
                let [standard, instant] = &mut self.tables[usize::from(bank)];
                standard.set_limits(limits, self.time);
                if instant.counts_retained_since.is_some() {
                    instant.retention_us = limits.window_us + MAX_DAY_US;
                }
            }
            ConsortiumAction::SetInstantReferenceLimits { bank, limits } => {
                self.tables[usize::from(bank)][1].set_limits(limits, self.time)
            }
            ConsortiumAction::SetReferenceShare { bank, percent } => {
                self.share_percents[usize::from(bank)] = percent
            }
            ConsortiumAction::SetTimeZone(ref zone) => {
                self.replaced_zones
                    .push((std::mem::replace(&mut self.time_zone, zone.clone()), self.time));
            }
            _ => {}
        }
    }

    pub(super) fn count_banks(&self) -> usize {
        self.tables.len()
    }

    pub fn has_return_window_ended(&self, bank: BankId, credited_at: Micros) -> bool {
        credited_at < self.tables[usize::from(bank)][0].payment_horizon
    }

    pub fn has_reached_share(&self, bank: BankId, key_count: usize, free_count: usize) -> bool {
        100 * key_count
            >= usize::from(self.share_percents[usize::from(bank)]) * (key_count + free_count)
    }

    /// A day has the zone in which it began.
    pub(super) fn get_zone(&self, day: crate::Date) -> &TimeZone {
        (self.replaced_zones.iter())
            .find(|(zone, replaced_at)| zone.get_day_start(day) <= replaced_at + MAX_LEAD)
            .map_or(&self.time_zone, |(zone, _)| zone)
    }

    /// Returns the last ledger time of the lifetime of a payment of `bank` that executes now, and
    /// whether that has ended.
    pub(super) fn find_expiry(&self, bank: BankId, payment: &Operation) -> (Micros, bool) {
        let table = &self.tables[usize::from(bank)][get_table_index(payment)];
        let last_time = self.convert_date(payment.get_terms().date).map_or(self.time, |own| own.1);
        (last_time.saturating_add(table.limits.window_us), last_time < table.payment_horizon)
    }

    /// Replaces the records of the reservation at `reservation` that are still held.
    pub(super) fn record_resolution(
        &mut self,
        request: &ModelRequest,
        reservation: EntryPosition,
        outcome: Outcome,
    ) {
        let Some((key, _)) = request.get_key_and_date() else { return };
        let stated_time = self.get_stated_time(request.operation);
        let keys = [Some(key), request.find_second_key()];
        for table in &mut self.tables[usize::from(request.access.bank)] {
            let find_record = |key| Some((key, table.records.get(&key)?.clone()));
            if let Some((key, (first, last_time))) = keys
                .into_iter()
                .flatten()
                .filter_map(find_record)
                .find(|own| own.1.0.position == reservation)
            {
                let record = Record { position: request.position, outcome, stated_time, ..first };
                table.add_record(request.signer, key, record, last_time.max(self.time));
            }
        }
    }

    fn get_stated_time(&self, operation: &Operation) -> Micros {
        let is_recorded = self.rules.keeps_all_records && operation.get_recall().is_none();
        let date = operation.get_details().filter(|_| is_recorded).and_then(|own| own.terms.date);
        self.convert_date(date).map_or(0, |(first, _)| first)
    }

    /// Returns the first and the last time of `date`.
    fn convert_date(&self, date: Option<PaymentDate>) -> Option<(Micros, Micros)> {
        Some(match date? {
            PaymentDate::AcceptedAt(time) => (time, time),
            PaymentDate::Day(day) => {
                let zone = self.get_zone(day);
                (zone.get_day_start(day), zone.get_day_end(day).saturating_sub(1))
            }
        })
    }

    /// Returns whether the expired `record` with `last_time` answers `operation`, which has `date`.
    fn is_bound_by(
        &self,
        operation: &Operation,
        date: Option<PaymentDate>,
        record: &Record,
        last_time: Micros,
    ) -> bool {
        let time = self.convert_date(date).map_or(self.time, |(first, _)| first);
        let utc_date = TimeZone::default().get_date(time);
        let days = (-2..=2).map(|offset| utc_date.add_days(offset));
        let starts = days.map(|day| self.get_zone(day).get_day_start(day));
        let day_start = match date {
            Some(PaymentDate::Day(_)) => time,
            _ => starts.rev().find(|&start| start <= time).unwrap_or(0),
        };
        is_uuid(operation)
            || last_time >= day_start
            || matches!(record.outcome, Outcome::Reserved { .. })
    }

    fn find_record(
        &self,
        request: &ModelRequest,
        key: Key,
        date: Option<PaymentDate>,
    ) -> Option<&Record> {
        let records = self.tables[usize::from(request.access.bank)].iter().filter_map(|table| {
            let (record, last_time) = table.records.get(&key)?;
            (*last_time >= table.record_horizon
                || self.is_bound_by(request.operation, date, record, *last_time))
            .then_some(record)
        });
        let latest = records.max_by_key(|record| record.position)?;
        let find_own_day = || {
            let is_day = matches!(date, Some(PaymentDate::Day(_))) && !is_uuid(request.operation);
            let (start, end) =
                self.convert_date(date).filter(|own| is_day && latest.stated_time > own.1)?;
            let instant = &self.tables[usize::from(request.access.bank)][1];
            let copies = instant
                .earlier_copies
                .get(&key)
                .into_iter()
                .flatten()
                .chain(instant.records.get(&key));
            Some(&copies.rev().find(|own| own.1 >= start && own.0.stated_time <= end)?.0)
        };
        find_own_day().or(Some(latest))
    }

    /// Returns `exact_key`, unless that is free and the spaces in the reference do not count.
    fn select_key(&self, request: &ModelRequest, exact_key: Key, date: Option<PaymentDate>) -> Key {
        let applies = |&key: &Key| {
            self.rules.ignores_spaces_in_ids
                && self.find_record(request, exact_key, date).is_none()
                && (Content::from_operation(request.operation).is_iso_transaction()
                    || self
                        .find_record(request, key, date)
                        .is_some_and(|own| own.content.is_iso_transaction()))
        };
        request.find_second_key().filter(applies).unwrap_or(exact_key)
    }

    fn get_table(&mut self, request: &ModelRequest) -> &mut Table {
        &mut self.tables[usize::from(request.access.bank)][request.get_table_index()]
    }

    fn is_full(&mut self, request: &ModelRequest) -> bool {
        let table = self.get_table(request);
        let key_count = table.get_buckets(request.signer).iter().map(|bucket| bucket.1).sum();
        let held_count = table.synthetic_count
            + table.queue.len()
            + table.counts_retained_since.map_or(0, |_| table.retained_queue.len());
        let free_count = (table.limits.get_capacity() as usize).saturating_sub(held_count);
        self.has_reached_share(request.access.bank, key_count, free_count)
    }

    /// Returns the outcome if the references decide it. After `None` the accounts do, and
    /// [`Self::record_outcome`] follows. `is_late_return` holds for a valid return whose window has ended.
    pub fn execute_request(
        &mut self,
        request: &ModelRequest,
        is_late_return: bool,
    ) -> Option<Outcome> {
        let (&ModelRequest { access, operation, .. }, (key, date)) =
            (request, request.get_key_and_date()?);
        let payer = operation.get_payer().or(operation.get_recall().map(|own| own.details.from));
        let can_read = payer.is_none_or(|payer| access.can_read_account(payer));
        let denial = (request.is_bank_suspended.then_some(BankSuspended))
            .or((!can_read || access.permissions.max_amount == 0).then_some(NotAuthorized));
        if payer.is_some_and(|payer| payer.bank != access.bank) {
            return denial.map(Outcome::Rejected);
        }
        let times = self.convert_date(date);
        match times {
            Some((_, last)) if last < self.get_table(request).payment_horizon => {
                return Some(Outcome::Rejected(PaymentExpired));
            }
            Some((first, _)) if first > self.time + MAX_LEAD => {
                return Some(Outcome::Rejected(PaymentPostdated));
            }
            _ => {}
        }
        let late_reason = (is_late_return && date.is_none()).then_some(ReturnWindowEnded);
        let key = self.select_key(request, key, date);
        let Some(first) = self.find_record(request, key, date).cloned() else {
            if let Some(reason) =
                late_reason.or(denial).or(self.is_full(request).then_some(ReferenceTableFull))
            {
                return Some(Outcome::Rejected(reason));
            }
            let outcome = match operation {
                Operation::ImportVerdict(import)
                    if import.rejection.is_some_and(|reason| !reason.is_recordable()) =>
                {
                    Outcome::Rejected(InvalidArgument)
                }
                Operation::ImportVerdict(_) | Operation::DeclareList(_) => Outcome::Applied,
                _ if operation.get_terms().deadline? < self.time => {
                    Outcome::Rejected(DeadlinePassed)
                }
                _ => return None,
            };
            self.record_outcome(request, outcome);
            return Some(outcome);
        };
        let EntryPosition { height, index } = first.position;
        let (outcome, overriding_reason) =
            match (request.has_content_of(&first.content), first.outcome) {
                (None, _) => (Outcome::Rejected(ContentNotComparable), late_reason),
                (Some(false), _) => (Outcome::Rejected(ReferenceConflict), late_reason.or(denial)),
                (_, Outcome::Rejected(_)) => {
                    (first.outcome, late_reason.or(denial.filter(|_| !can_read)))
                }
                (_, Outcome::Reserved { .. }) => (Outcome::AlreadyReserved { height, index }, None),
                _ => (Outcome::AlreadySettled { height, index }, None),
            };
        if let Some(reason) = overriding_reason {
            return Some(Outcome::Rejected(reason));
        }
        let credited_at = operation
            .get_return()
            .filter(|_| date.is_none())
            .map(|own| own.header.ledger_time.min(self.time));
        let last_time = times.map(|(_, last)| last).or(credited_at).unwrap_or(0);
        let (renews_reservations, table) =
            (self.rules.renews_reservations, self.get_table(request));
        if table.records.get(&key).is_none_or(|own| own.1 < last_time) {
            let is_reserved =
                matches!(first.outcome, Outcome::Reserved { .. }) && !renews_reservations;
            let has_max_copies = table.retention_horizon.is_some()
                && table.earlier_copies.get(&key).is_some_and(|own| own.len() >= 127);
            if denial.is_some() || is_reserved || has_max_copies || self.is_full(request) {
                return Some(Outcome::Rejected(RecordNotRenewed));
            }
            let (last_time, table) = (last_time.max(self.time), self.get_table(request));
            let has_margin =
                credited_at > Some(0) || matches!(date, Some(PaymentDate::AcceptedAt(_)));
            let margin_us = if has_margin { table.limits.window_us / 32 } else { 0 };
            table.add_record(request.signer, key, first, last_time + margin_us);
        }
        Some(match (operation, outcome) {
            (Operation::ImportVerdict(_), _)
            | (Operation::DeclareList(_) | Operation::Recall(_), Outcome::AlreadySettled { .. }) => {
                Outcome::AlreadyApplied
            }
            _ => outcome,
        })
    }

    /// Records the outcome of a request whose key has no record, unless a retry may get another.
    pub fn record_outcome(&mut self, request: &ModelRequest, outcome: Outcome) {
        let &ModelRequest { signer, operation, position, .. } = request;
        let Some((key, date)) = request.get_key_and_date() else { return };
        let outcome = match (outcome, operation) {
            (Outcome::Rejected(reason), _)
                if reason == BankSuspended || !operation.get_terms().is_rejection_final =>
            {
                return;
            }
            (_, Operation::ImportVerdict(import)) => {
                import.rejection.map_or(outcome, Outcome::Rejected)
            }
            _ => outcome,
        };
        let last_time = self.convert_date(date).map_or(0, |(_, last)| last).max(self.time);
        let stated_time = self.get_stated_time(operation);
        let record =
            Record { content: Content::from_operation(operation), position, outcome, stated_time };
        let key = self.select_key(request, key, date);
        self.get_table(request).add_record(signer, key, record, last_time);
    }
}
