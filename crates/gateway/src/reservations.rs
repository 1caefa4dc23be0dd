//! The credits that await this bank's acceptance.

use std::collections::HashMap;

use parking_lot::Mutex;
use wulan_payment_file::iso20022::{Origin, Original};
use wulan_types::{BankId, EntryPosition, Micros, Reference, ReferencedTransfer};

/// The index has up to twice as many references. A miss costs only a query.
const GENERATION_LENGTH: usize = 250_000;

#[derive(PartialEq, Eq)]
struct Reservation {
    payer_bank: BankId,
    amount: u64,
    position: EntryPosition,
    deadline: Micros,
    origin: Origin,
}

type Generation = HashMap<Reference, Vec<Reservation>>;

/// The reservations that this process has sent to a hub as events, the latest generation first.
#[derive(Default)]
pub(crate) struct ReservationIndex(Mutex<[Generation; 2]>);

impl ReservationIndex {
    pub fn add_reservation(
        &self,
        transfer: &ReferencedTransfer,
        position: EntryPosition,
        deadline: Micros,
        origin: Origin,
    ) {
        let mut generations = self.0.lock();
        if generations[0].len() >= GENERATION_LENGTH {
            let current = std::mem::take(&mut generations[0]);
            let expired = std::mem::replace(&mut generations[1], current);
            // Freeing it takes tens of milliseconds.
            std::thread::spawn(move || drop(expired));
        }
        let reservation = Reservation {
            payer_bank: transfer.from.bank,
            amount: transfer.amount,
            position,
            deadline,
            origin,
        };
        let reservations = generations[0].entry(transfer.reference.clone()).or_default();
        if !reservations.contains(&reservation) {
            reservations.push(reservation);
        }
    }

    /// After its deadline a reservation matches only its position, since the reference may be used again.
    pub fn find_reservation(&self, original: &Original, now: Micros) -> Option<EntryPosition> {
        // Only the ledger shows that no payment has another spelling of the name.
        let references = original.list_references();
        if original.position.is_none() && references.len() != 1 {
            return None;
        }
        let is_match = |own: &&Reservation| {
            original.position.map_or(now < own.deadline, |position| position == own.position)
                && original.payer_bank.is_none_or(|bank| bank == own.payer_bank)
                && original.has_amount(own.amount)
                && original.check_origin(&own.origin).is_ok()
        };
        let generations = self.0.lock();
        let lists =
            generations.iter().flat_map(|own| references.iter().flat_map(|key| own.get(key)));
        lists.flatten().filter(is_match).map(|own| own.position).max()
    }
}

#[cfg(test)]
mod tests {
    use wulan_payment_file::iso20022::{
        AccountMap, DeliveryReader, Followup, Instruction, MessageRules,
    };

    use super::*;

    fn parse_answer(elements: &str) -> anyhow::Result<Original> {
        let message = format!(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10'><FIToFIPmtStsRpt><GrpHdr><MsgId>A</MsgId></GrpHdr>\
            <TxInfAndSts><OrgnlTxId>T-1</OrgnlTxId><TxSts>ACCP</TxSts>{elements}</TxInfAndSts></FIToFIPmtStsRpt></Document>"
        );
        let (currency, time_zone) = ("EUR:2".parse()?, Default::default());
        let rules =
            MessageRules { currency, time_zone, is_encrypted: true, unrecorded_until: None };
        let reader =
            DeliveryReader { rules: &rules, account_map: &AccountMap::default(), bank: BankId(1) };
        if let Instruction::Followup(followup) =
            reader.parse_message(message.as_bytes())?.instructions.remove(0)
            && let Followup::Answer { original, .. } = *followup
        {
            return Ok(original);
        }
        anyhow::bail!("the answer is invalid")
    }

    #[test]
    fn a_reservation_matches_a_name_only_until_its_deadline() -> anyhow::Result<()> {
        let (index, position) = (ReservationIndex::default(), "7:0".parse()?);
        let transfer =
            ReferencedTransfer::new("0-5".parse()?, "1-5".parse()?, 1, "T-1".parse()?, &[]);
        index.add_reservation(&transfer, position, 100, Origin::default());
        let mut original = parse_answer("<ClrSysRef>7:0</ClrSysRef>")?;
        assert_eq!(index.find_reservation(&original, 100), Some(position));
        (original.position, original.payer_bank) = (None, Some(BankId(0)));
        assert_eq!(
            [99, 100].map(|now| index.find_reservation(&original, now)),
            [Some(position), None]
        );
        Ok(())
    }
}
