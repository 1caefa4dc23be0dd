//! Deficit round robin over the links, for their batches and bulk data together.

use std::f64::consts::GOLDEN_RATIO;

#[derive(Default)]
pub struct FairQueue {
    /// The bytes that each link may still send in its turn.
    deficits: Vec<f64>,
    link_index: usize,
    /// The link whose turn is next, once the rate limit has interrupted a round.
    resume_index: Option<usize>,
    /// The first link of an uninterrupted round, as a share of their number.
    rotation: f64,
    has_sent_full_packet: bool,
}

impl FairQueue {
    /// Returns the index of the round's first link. It rotates by the golden ratio, so that every
    /// link takes every position in a broadcast. An interrupted round resumes once `has_tokens`.
    pub fn begin_round(&mut self, link_count: usize, has_tokens: bool) -> usize {
        if std::mem::take(&mut self.has_sent_full_packet) {
            self.rotation = (self.rotation + GOLDEN_RATIO).fract();
        }
        let resume_index = self.resume_index.take_if(|_| has_tokens);
        resume_index.unwrap_or((self.rotation * link_count as f64) as usize).min(link_count)
    }

    /// Makes the other methods refer to the link `link_index`.
    pub fn select_link(&mut self, link_index: usize) {
        self.link_index = link_index;
    }

    /// Begins a turn of `quantum_bytes`, unless the link's previous turn was interrupted.
    pub fn begin_turn(&mut self, quantum_bytes: f64) {
        if self.deficits.len() <= self.link_index {
            self.deficits.resize(self.link_index + 1, 0.0);
        }
        if !self.has_deficit() {
            self.deficits[self.link_index] += quantum_bytes;
        }
    }

    /// Ends the turn of a link that has nothing left to send.
    pub fn discard_deficit(&mut self) {
        if let Some(deficit) = self.deficits.get_mut(self.link_index) {
            *deficit = 0.0;
        }
    }

    pub fn has_deficit(&self) -> bool {
        self.deficits.get(self.link_index).is_some_and(|deficit| *deficit > 0.0)
    }

    /// Charges a packet of `bytes`, after which the rate limit `has_tokens` or not.
    pub fn record_packet(&mut self, bytes: usize, is_full: bool, has_tokens: bool) {
        self.has_sent_full_packet |= is_full;
        if self.resume_index.is_some() {
            return;
        }
        if self.has_deficit() {
            self.deficits[self.link_index] -= bytes as f64;
        }
        if !has_tokens {
            self.resume_index = Some(self.link_index + usize::from(!self.has_deficit()));
        }
    }
}
