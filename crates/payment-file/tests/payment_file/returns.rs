//! Returns of credits from bank 1, as a gateway delivers them.

use wulan_payment_file::iso20022::{DeliveryReader, Instruction};
use wulan_payment_file::{Row, RowResult, pay_transaction};
use wulan_types::{BankId, ConsortiumAction, Date, Receipt, ReferenceLimits, SECOND};

use crate::harness::{Harness, ONE_DAY, format_results};
use crate::model_ledger::START_DATE;

/// Returns a pacs.004 of `amount`, and its copy that also names the position of `credit`.
pub fn format_returns(credit: &Receipt, amount: u64, date: Date, has_id: bool) -> [String; 2] {
    let uetr = credit.proof.entry.operation.get_reference().unwrap();
    let id = if has_id { format!("<RtrId>R{amount}</RtrId>") } else { String::new() };
    let position = format!("<OrgnlClrSysRef>{}</OrgnlClrSysRef>", credit.get_position());
    ["", &position].map(|position| {
        format!(
            r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>
<GrpHdr><MsgId>M{amount}</MsgId><NbOfTxs>1</NbOfTxs><IntrBkSttlmDt>{date}</IntrBkSttlmDt>
<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<TxInf>{id}<OrgnlUETR>{uetr}</OrgnlUETR>{position}<RtrdIntrBkSttlmAmt Ccy="JPY">{amount}</RtrdIntrBkSttlmAmt>
<InstgAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></InstgAgt>
<InstdAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></InstdAgt>
<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>Payee</AddtlInf></RtrRsnInf></TxInf></PmtRtr></Document>"#
        )
    })
}

impl Harness {
    /// Pays the pacs.004 `text`, which returns one of `credits`. Returns `None` without a result.
    pub async fn deliver_return(
        &self,
        text: &str,
        credits: &[Receipt],
    ) -> Option<(Row, RowResult)> {
        let (rules, account_map) = self.read_message_settings().unwrap();
        let reader = DeliveryReader { rules: &rules, account_map: &account_map, bank: BankId(0) };
        let instruction = reader.parse_message(text.as_bytes()).ok()?.instructions.pop()?;
        let Instruction::Return(instruction) = instruction else { panic!("invalid return {text}") };
        let committee = self.ledger.0.lock().get_committee().clone();
        let mut rows =
            credits.iter().filter_map(|own| instruction.create_row(own, &committee).ok());
        let row = rows.next().unwrap();
        let result = pay_transaction(&self.ledger, &row).await.ok()?;
        Some((row, result))
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_does_not_return_a_later_credit_with_the_same_name() {
    let (harness, uetr) = (Harness::new(), "00000000-0000-4000-8000-000000000001");
    let limits = ReferenceLimits { window_us: 3_600 * SECOND, capacity: 100 };
    let receive_credit = |number| harness.ledger.0.lock().receive_credit_at(number, 30, uetr);
    let action = ConsortiumAction::SetReferenceLimits { bank: BankId(1), limits };
    harness.ledger.0.lock().apply_proposal(action);
    let credit = receive_credit(1).unwrap();
    let [text, _] = format_returns(&credit, 10, START_DATE.parse().unwrap(), false);
    let (_, first) = harness.deliver_return(&text, &[credit]).await.unwrap();
    harness.ledger.0.lock().pruned_height = first.position.unwrap().height;
    tokio::time::advance(ONE_DAY).await;
    let later_credit = receive_credit(2).unwrap();
    let (_, repeat) = harness.deliver_return(&text, &[later_credit]).await.unwrap();
    assert_eq!(format_results(&[repeat]), "unknown:content_not_comparable");
    assert_eq!(harness.ledger.compute_paid_total(), 70);
}
