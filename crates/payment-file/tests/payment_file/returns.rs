//! Returns of credits from bank 1, as a gateway delivers them.

use wulan_payment_file::iso20022::{DeliveryReader, Instruction};
use wulan_payment_file::{Row, RowResult, pay_transaction};
use wulan_types::{BankId, Date, Receipt};

use crate::harness::Harness;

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
