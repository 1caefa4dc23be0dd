//! The dates, content and elements of a pacs.008.

use std::time::Duration;

use tokio::time::advance;
use wulan_payment_file::iso20022::write_status_report;
use wulan_payment_file::{Report, RowResult, RowStatus};
use wulan_types::PaymentDate;

use crate::harness::Harness;

const DATE: &str = "<IntrBkSttlmDt>2027-01-10</IntrBkSttlmDt>";
pub const INSTANT: &str = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>";
const ACCEPTANCE: &str = "<AccptncDtTm>2027-01-10T12:59:59+01:00</AccptncDtTm>";

pub fn format_transaction(number: u32, amount: u64, elements: &str) -> String {
    format!(
        r#"<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>00000000-0000-4000-8000-{number:012}</UETR></PmtId>
<IntrBkSttlmAmt Ccy="JPY">{amount}</IntrBkSttlmAmt><DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Payee</Nm></Cdtr>{elements}</CdtTrfTxInf>"#
    )
}

pub fn format_message(header_elements: &str, transactions: &[String]) -> String {
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.13"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M</MsgId><NbOfTxs>{}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>{header_elements}</GrpHdr>
{}</FIToFICstmrCdtTrf></Document>"#,
        transactions.len(),
        transactions.concat()
    )
}

fn format_payment(header_elements: &str, elements: &str) -> String {
    format_message(header_elements, &[format_transaction(1, 5, elements)])
}

#[tokio::test]
async fn only_an_instant_payment_with_its_acceptance_time_has_the_short_lifetime() {
    let find_date = |header: &[&str], elements: &[&str]| {
        let list = Harness::new().parse_text(&format_payment(&header.concat(), &elements.concat()));
        list.map(|list| list.get_rows()[0].terms.date.unwrap())
            .map_err(|error| format!("{error:#}"))
    };
    let day = Ok(PaymentDate::Day("2027-01-10".parse().unwrap()));
    let time = Ok(PaymentDate::AcceptedAt(1_799_582_399_000_000));
    assert_eq!(find_date(&[DATE], &[ACCEPTANCE]), day);
    assert_eq!(find_date(&[INSTANT], &[DATE]), day);
    assert_eq!(find_date(&[DATE, INSTANT], &[&INSTANT.replace("INST", "CORE"), ACCEPTANCE]), day);
    assert_eq!(find_date(&[DATE, INSTANT], &[ACCEPTANCE]), time);
    assert_eq!(find_date(&[], &[INSTANT, "<AddtlDtTm>", ACCEPTANCE, "</AddtlDtTm>"]), time);
    for (header, elements, expected) in [
        (&["<CreDtTm>2027-01-10T12:00:00Z</CreDtTm>"][..], ACCEPTANCE, "IntrBkSttlmDt is missing"),
        (&[INSTANT], "", "IntrBkSttlmDt is missing"),
        (&[INSTANT], &ACCEPTANCE.replace("+01:00", ""), "with Z or an offset"),
        (&[DATE], &DATE.replace("-10", "-09"), "but 2027-01-10 in GrpHdr"),
        (&[INSTANT, &DATE.replace("-10", "-11")], ACCEPTANCE, "begins after AccptncDtTm"),
    ] {
        assert!(find_date(header, &[elements]).unwrap_err().contains(expected), "{expected}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_instant_payment_expires_after_15_minutes() {
    let harness = Harness::new();
    advance(Duration::from_secs(15 * 60)).await;
    assert_eq!(
        harness.pay_text(&format_payment(INSTANT, ACCEPTANCE)).await,
        "unknown:payment_expired"
    );
    assert_eq!(harness.ledger.compute_paid_total(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_earliest_deadline_applies_and_does_not_shorten_the_record() {
    let [past, future] =
        ["11:59", "12:01"].map(|time| format!("<XpryDtTm>2027-01-10T{time}:00Z</XpryDtTm>"));
    for (header, own, expected) in [
        (&past, &future, "deadline_passed"),
        (&future, &past, "deadline_passed"),
        (&future, &future, "settled"),
    ] {
        let (harness, text) = (
            Harness::new(),
            format_payment(header, &format!("{DATE}<AddtlDtTm>{own}</AddtlDtTm>")),
        );
        assert_eq!(harness.pay_text(&text).await, expected);
        advance(Duration::from_secs(3_600)).await;
        harness.ledger.0.lock().set_frozen(2, true);
        for text in [text, format_payment(DATE, "")] {
            assert_eq!(harness.pay_text(&text).await, expected.replace("settled", "earlier"));
        }
    }
}

#[tokio::test]
async fn an_element_that_may_restrict_settlement_is_refused() {
    for (header, elements, expected) in [
        ("<PmtInstrXpryDtTm>2027-01-10T11:00:00Z</PmtInstrXpryDtTm>", "", "PmtInstrXpryDtTm"),
        ("<SttlmInf><SttlmAcct><Id>1</Id></SttlmAcct></SttlmInf>", "", "SttlmInf/SttlmAcct/Id"),
        ("", "<SttlmTmReq><CLSTm>11:00:00Z</CLSTm></SttlmTmReq>", "SttlmTmReq/CLSTm"),
        ("", "<AddtlDtTm><NotBfr>2028</NotBfr></AddtlDtTm>", "AddtlDtTm/NotBfr"),
        ("", "<PmtCond/>", "PmtCond"),
    ] {
        let text = match header.strip_prefix("<SttlmInf>") {
            Some(rest) => format_payment(DATE, elements).replace("</SttlmInf>", rest),
            None => format_payment(&[DATE, header].concat(), elements),
        };
        let error = Harness::new().pay_text(&text).await;
        assert!(error.contains(&format!("it has {expected},")), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn any_other_value_under_a_settled_uetr_is_a_conflict() {
    let harness = Harness::new();
    let text = format_payment(
        DATE,
        "<CdtrAcct><Id><Othr><Id>77</Id></Othr></Id></CdtrAcct><Purp><Cd>SALA</Cd></Purp>",
    );
    assert_eq!(harness.pay_text(&text).await, "settled");
    let instant_header = format!("{INSTANT}</GrpHdr>");
    for (old_text, new_text) in [
        ("E1", "E2"),
        ("Payee", "Other"),
        ("77", "78"),
        ("SALA", "PENS"),
        (">5<", ">6<"),
        ("</GrpHdr>", &instant_header),
    ] {
        assert_eq!(harness.pay_text(&text.replace(old_text, new_text)).await, "reference_conflict");
    }
    assert_eq!(harness.pay_text(&text.replace(">M<", ">M2<")).await, "earlier");
}

#[tokio::test(start_paused = true)]
async fn another_account_map_never_rejects_a_settled_transaction() {
    let (first, text) = (Harness::new(), format_payment(DATE, ""));
    let mut second = Harness::from_ledger(first.ledger.clone());
    second.creditor_account = "1-2";
    let mut results = <[_; 2]>::from(tokio::join!(first.pay_text(&text), second.pay_text(&text)));
    results.sort();
    assert_eq!(results, ["earlier", "settled"]);
    second.creditor_account = "1-3";
    assert_eq!(second.pay_text(&text).await, "earlier");
    first.ledger.0.lock().pruned_height = 2;
    assert_eq!(second.pay_text(&text).await, "unknown:content_not_comparable");
}

#[tokio::test]
async fn the_remittance_has_every_value_and_keeps_documents_apart() {
    let read_remittance = |elements: &str| {
        let list = Harness::new().parse_text(&format_payment(DATE, elements)).unwrap();
        list.get_rows()[0].payment.remittance.clone()
    };
    let reference = "<CdtrRefInf><Ref>RF18</Ref></CdtrRefInf>";
    assert_eq!(
        read_remittance(&format!("<RmtInf><Ustrd>a</Ustrd><Strd>{reference}</Strd></RmtInf>")),
        "a\nRF18"
    );
    let elements = format!(
        r#"<RltdRmtInf><RmtId>7</RmtId></RltdRmtInf><RmtInf><Strd><RfrdDocInf><Nb>INV-1</Nb></RfrdDocInf>{reference}</Strd>
<Strd><RfrdDocAmt><RmtdAmt Ccy="JPY">5</RmtdAmt></RfrdDocAmt></Strd></RmtInf>"#
    );
    assert_eq!(
        read_remittance(&elements),
        "RltdRmtInf/RmtId: 7\n\nStrd/RfrdDocInf/Nb: INV-1\nRF18\n\nStrd/RfrdDocAmt/RmtdAmt/@Ccy: JPY\nStrd/RfrdDocAmt/RmtdAmt: 5"
    );
}

#[tokio::test]
async fn a_transaction_without_a_final_result_is_pending() {
    for status in [RowStatus::Refused, RowStatus::Unknown, RowStatus::NotSent] {
        let list = Harness::new().parse_text(&format_payment(DATE, "")).unwrap();
        let (results, mut output) =
            (vec![RowResult { status, ..RowResult::default() }], Vec::new());
        write_status_report(
            &mut output,
            &Report { list, results, stop_reason: None, unpaid_rows: Ok(Vec::new()) },
        )
        .unwrap();
        let text = String::from_utf8(output).unwrap();
        assert!(text.contains("<GrpSts>PDNG<") && text.contains("<TxSts>PDNG<"), "{text}");
    }
}
