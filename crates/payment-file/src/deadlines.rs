//! Until when a row can be signed without the risk of a second payment.

use std::time::Duration;

use wulan_types::{
    DEFAULT_REFERENCE_WINDOW, Micros, Parameters, REJECTION_RENEWALS_PER_WINDOW, RecordedRejection,
    SECOND,
};

use crate::row_result::{PendingRequests, UNKNOWN_TAG, UNKNOWN_TIME};

/// A ZIP archive stores local times.
const MAX_UTC_OFFSET: Micros = 14 * 3_600 * SECOND;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Deadlines {
    window_us: Micros,
    genesis_window_us: Micros,
    /// An earlier request may have executed before its creation time, and a new one may after its own.
    margin_us: Micros,
    /// The time just before the ledger was asked which rows are paid.
    pub queried_at: Micros,
    /// Whether the user has declared that no unpaid row was paid before the window.
    is_old_file_allowed: bool,
    /// The time from which a message's age counts. A CSV has none.
    pub message_written_at: Option<Micros>,
}

impl Deadlines {
    pub fn new(
        window: Duration,
        parameters: &Parameters,
        queried_at: Micros,
        is_old_file_allowed: bool,
    ) -> Self {
        Self {
            window_us: window.as_micros().try_into().unwrap_or(Micros::MAX),
            genesis_window_us: (parameters.references)
                .map_or(DEFAULT_REFERENCE_WINDOW, |limits| limits.window_us),
            margin_us: parameters.validity_before_us.saturating_add(parameters.validity_after_us),
            queried_at,
            is_old_file_allowed,
            message_written_at: None,
        }
    }

    /// Returns how long the ledger surely holds the reference of a row with `pending` requests.
    pub fn get_window(&self, pending: Option<PendingRequests>) -> Micros {
        match pending {
            // The rules of release 0.2.0 did not record a replaced window.
            Some(pending) if pending.tag == UNKNOWN_TAG => {
                self.window_us.min(self.genesis_window_us)
            }
            _ => self.window_us,
        }
    }

    /// Returns the creation time from which a request could execute after the reference of an
    /// earlier payment of its row has expired.
    pub fn compute_deadline(&self, pending: Option<PendingRequests>) -> Micros {
        match pending.filter(|_| !self.is_old_file_allowed) {
            Some(PendingRequests { first_created_at, .. }) => first_created_at
                .saturating_add(self.get_window(pending))
                .saturating_sub(self.margin_us),
            // Only a copy that runs after the query can pay such a row. A window that is shorter
            // than two requests cannot exclude that, and must still let a file be paid.
            None => (self.queried_at)
                .saturating_add(self.window_us.saturating_sub(self.margin_us).max(self.margin_us)),
        }
    }

    /// Returns whether a request that was signed at `created_at` must not be sent. Another delivery
    /// may have been rejected since the query, and only the age of a message proves that the ledger
    /// still holds that record.
    pub fn is_request_late(&self, pending: Option<PendingRequests>, created_at: Micros) -> bool {
        created_at >= self.compute_deadline(pending)
            || (self.message_written_at)
                .is_some_and(|time| self.is_file_too_old(created_at.saturating_sub(time)))
    }

    /// Sets and returns the time from which a message's age counts. The record of a rejection may be
    /// older than `delivered_at`, if an earlier message had the same reference.
    pub fn date_message(&mut self, delivered_at: Micros) -> Micros {
        let renewal_interval_us = self.window_us / REJECTION_RENEWALS_PER_WINDOW;
        *self.message_written_at.insert(delivered_at.saturating_sub(renewal_interval_us))
    }

    /// Returns whether `record` outlasts every delivery of the message. After the window has been
    /// lengthened, the assured one that limits those deliveries still grows to that of `record`.
    pub fn outlasts_message(&self, record: RecordedRejection) -> bool {
        let growth_us = record.window_us.saturating_sub(self.window_us);
        self.is_message_covered(record.expires_at.saturating_sub(growth_us))
    }

    /// Returns whether `record` was surely made by `time`.
    pub fn is_recorded_by(&self, record: RecordedRejection, time: Micros) -> bool {
        record.expires_at <= time.saturating_add(self.window_us)
    }

    /// Returns whether the message is too old to be sent from `expires_at` on, under this window.
    fn is_message_covered(&self, expires_at: Micros) -> bool {
        (self.message_written_at)
            .is_some_and(|time| expires_at >= time.saturating_add(self.window_us))
    }

    /// Returns whether a delivery of the message can still be sent once the reference of a payment
    /// has expired whose request was created at `created_at`.
    pub fn outlasts_reference(&self, created_at: Option<Micros>) -> bool {
        !self.is_message_covered(self.queried_at)
            && created_at.is_none_or(|time| self.precedes_message(time))
    }

    /// Returns whether `time` is neither before the message nor after its reference window, so that
    /// the table then held every payment of it.
    pub fn is_in_message_window(&self, time: Micros) -> bool {
        !self.precedes_message(time) && !self.is_message_covered(time)
    }

    /// Returns whether `time` is before every delivery of the message.
    fn precedes_message(&self, time: Micros) -> bool {
        self.message_written_at.is_some_and(|written_at| time < written_at)
    }

    /// Returns how far a `CreDtTm` may be ahead. Under the default window it is a day, which covers
    /// a wrong time zone offset.
    pub fn get_clock_tolerance(&self) -> Micros {
        self.window_us / 7
    }

    /// Returns how far a CSV's modification time may be ahead.
    pub fn get_modification_tolerance(&self) -> Micros {
        self.get_clock_tolerance().min(MAX_UTC_OFFSET)
    }

    /// Returns the time before which no run sends a message with the `CreDtTm` `created_at`.
    pub fn compute_earliest_delivery(&self, created_at: Option<Micros>) -> Micros {
        created_at.map_or(UNKNOWN_TIME, |time| time.saturating_sub(self.get_clock_tolerance()))
    }

    /// Returns whether a copy of a file of `age_us` can have been paid before the window.
    pub fn is_file_too_old(&self, age_us: Micros) -> bool {
        self.may_have_expired(age_us) && !self.is_old_file_allowed
    }

    /// Returns whether the table may lack a payment that was made `age_us` ago.
    pub fn may_have_expired(&self, age_us: Micros) -> bool {
        age_us >= self.window_us - self.margin_us.min(self.window_us / 2)
    }
}
