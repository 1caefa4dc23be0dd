//! The credits that await this bank's acceptance: where they are, and the answers to them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use wulan_payment_file::iso20022::{AnsweredCredit, CreditName};
use wulan_types::{BankId, EntryPosition, MAX_ANSWERS, Receipt, Reference, ReservationAnswer};

use crate::terminal::Terminal;

/// The index has up to twice as many references. A miss costs only a query.
const GENERATION_LENGTH: usize = 250_000;
/// How long an answer waits for others, with which it shares a signature.
const BATCH_DELAY: Duration = Duration::from_millis(1);

type Generation = HashMap<Reference, Vec<(BankId, EntryPosition)>>;

/// The reservations that this process has sent to a hub as events, the latest generation first.
#[derive(Default)]
pub(crate) struct ReservationIndex(Mutex<[Generation; 2]>);

impl ReservationIndex {
    pub fn add_reservation(
        &self,
        payer_bank: BankId,
        reference: &Reference,
        position: EntryPosition,
    ) {
        let mut generations = self.0.lock();
        if generations[0].len() >= GENERATION_LENGTH {
            let current = std::mem::take(&mut generations[0]);
            let expired = std::mem::replace(&mut generations[1], current);
            // Freeing it takes tens of milliseconds.
            std::thread::spawn(move || drop(expired));
        }
        let reservations = generations[0].entry(reference.clone()).or_default();
        if !reservations.contains(&(payer_bank, position)) {
            reservations.push((payer_bank, position));
        }
    }

    pub fn find_reservation(&self, credit: &AnsweredCredit) -> Option<EntryPosition> {
        let (AnsweredCredit::Name(CreditName { reference, .. })
        | AnsweredCredit::Position(_, reference)) = credit;
        let is_match = |&&(bank, position): &&(_, _)| match credit {
            AnsweredCredit::Name(name) => name.payer_bank == bank,
            AnsweredCredit::Position(expected, _) => *expected == position,
        };
        let generations = self.0.lock();
        let reservations = generations.iter().flat_map(|own| own.get(reference)).flatten();
        reservations.filter(is_match).map(|&(_, position)| position).max()
    }
}

type QueuedAnswer = (ReservationAnswer, oneshot::Sender<Result<Receipt, String>>);

/// Sends concurrent answers in one request. The limit on transactions in flight bounds it.
pub(crate) struct AnswerQueue(mpsc::UnboundedSender<QueuedAnswer>);

impl AnswerQueue {
    pub fn new(terminal: Arc<Terminal>) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<QueuedAnswer>();
        tokio::spawn(async move {
            while let Some(first) = receiver.recv().await {
                if receiver.len() < MAX_ANSWERS {
                    tokio::time::sleep(BATCH_DELAY).await;
                }
                let others = std::iter::from_fn(|| receiver.try_recv().ok());
                let (answers, waiters): (Vec<_>, Vec<_>) =
                    [first].into_iter().chain(others).take(MAX_ANSWERS).unzip();
                let client = terminal.select_ledger().client.clone();
                tokio::spawn(async move {
                    match client.answer_reservations(&answers).await {
                        Ok(receipts) => waiters
                            .into_iter()
                            .zip(receipts)
                            .for_each(|(own, receipt)| _ = own.send(Ok(receipt))),
                        Err(error) => {
                            waiters.into_iter().for_each(|own| _ = own.send(Err(error.to_string())))
                        }
                    }
                });
            }
        });
        Self(sender)
    }

    /// Returns the receipt that has ended the reservation, by this answer or otherwise.
    pub async fn send_answer(&self, answer: ReservationAnswer) -> anyhow::Result<Receipt> {
        let (sender, receiver) = oneshot::channel();
        _ = self.0.send((answer, sender));
        receiver.await?.map_err(anyhow::Error::msg)
    }
}
