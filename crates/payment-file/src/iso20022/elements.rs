//! The elements that a message may have. Any other could restrict settlement, as `XpryDtTm` did when
//! a later version added it, so it is refused.

use anyhow::{Result, ensure};

use super::record::{Record, split_top_name};

/// These change who settles, or when.
const UNSUPPORTED_PREFIXES: [&str; 5] =
    ["IntrmyAgt", "PrvsInstgAgt", "RtrChain/IntrmyAgt", "RtrChain/PrvsInstgAgt", "SttlmTmReq/"];

/// Returns whether the reader applies the element, or knows that it does not concern settlement.
fn is_known(record_name: &str, name: &str, child_name: &str) -> bool {
    match (record_name, name) {
        ("GrpHdr", "SttlmInf") => matches!(child_name, "SttlmMtd" | "ClrSys"),
        ("OrgnlGrpInf", "RtrRsnInf") => child_name != "AddtlInf",
        ("OrgnlGrpInf", _) => matches!(name, "OrgnlMsgId" | "OrgnlMsgNmId" | "OrgnlCreDtTm"),
        (_, "IntrBkSttlmDt" | "XpryDtTm" | "PmtTpInf" | "InstgAgt" | "InstdAgt") => true,
        ("GrpHdr", _) => matches!(
            name,
            "MsgId"
                | "CreDtTm"
                | "Authstn"
                | "BtchBookg"
                | "NbOfTxs"
                | "CtrlSum"
                | "GrpRtr"
                | "TtlIntrBkSttlmAmt"
                | "TtlRtrdIntrBkSttlmAmt"
        ),
        (_, "AddtlDtTm") => {
            matches!(child_name, "" | "AccptncDtTm" | "PoolgAdjstmntDt" | "XpryDtTm")
        }
        (
            _,
            "SttlmPrty" | "SttlmTmIndctn" | "SttlmTmReq" | "XchgRate" | "AgrdRate" | "ChrgBr"
            | "ChrgsInf" | "SplmtryData",
        ) => true,
        ("CdtTrfTxInf", _) => matches!(
            name,
            "PmtId"
                | "IntrBkSttlmAmt"
                | "AccptncDtTm"
                | "PoolgAdjstmntDt"
                | "InstdAmt"
                | "MndtRltdInf"
                | "PmtSgntr"
                | "UltmtDbtr"
                | "InitgPty"
                | "Dbtr"
                | "DbtrAcct"
                | "DbtrAgt"
                | "DbtrAgtAcct"
                | "CdtrAgt"
                | "CdtrAgtAcct"
                | "Cdtr"
                | "CdtrAcct"
                | "UltmtCdtr"
                | "UndrlygCstmrCdtTrf"
                | "InstrForCdtrAgt"
                | "InstrForNxtAgt"
                | "Purp"
                | "RgltryRptg"
                | "Tax"
                | "RltdRmtInf"
                | "RmtInf"
        ),
        _ => matches!(
            name,
            "RtrId"
                | "OrgnlGrpInf"
                | "OrgnlInstrId"
                | "OrgnlEndToEndId"
                | "OrgnlTxId"
                | "OrgnlUETR"
                | "OrgnlClrSysRef"
                | "OrgnlIntrBkSttlmAmt"
                | "OrgnlIntrBkSttlmDt"
                | "RtrdIntrBkSttlmAmt"
                | "RtrdInstdAmt"
                | "CompstnAmt"
                | "ClrSysRef"
                | "RtrChain"
                | "RtrRsnInf"
                | "OrgnlTxRef"
        ),
    }
}

pub fn check_elements(record: &Record) -> Result<()> {
    for field in record.list_all_fields() {
        let (path, (name, rest)) = (field.path, split_top_name(field.path));
        let child_name = split_top_name(rest).0;
        ensure!(name != record.name, "it contains another {name}");
        ensure!(
            !UNSUPPORTED_PREFIXES.iter().any(|prefix| path.starts_with(prefix)),
            "it has {path}, but the ledger settles at once, and between two banks"
        );
        ensure!(
            is_known(&record.name, name, child_name),
            "it has {path}, which the ledger can neither apply nor ignore"
        );
        ensure!(
            name != "GrpRtr" || matches!(field.text.trim_ascii(), "false" | "0"),
            "GrpRtr is {:?}, but the ledger returns only the listed transactions",
            field.text
        );
    }
    Ok(())
}
