//! The message definitions that a bank may send, and the elements in which they differ.

/// A definition, whatever its version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MessageKind {
    /// pacs.008
    CustomerTransfer,
    /// pacs.009
    BankTransfer,
    /// pacs.004
    Return,
    /// pacs.028
    StatusRequest,
    /// pacs.002
    Status,
    /// camt.056
    Recall,
    /// camt.029
    RecallAnswer,
}

/// The names of a message's elements.
pub(super) struct Layout {
    pub root: &'static str,
    pub header: &'static str,
    /// The header's child that identifies the message.
    pub message_id: &'static str,
    /// The element around the transactions, if it is not `root`.
    pub container: Option<&'static str>,
    pub transaction: &'static str,
}

impl MessageKind {
    /// Parses a definition such as `pacs.008.001.08`. Earlier transfers name their agents differently.
    pub fn from_definition(definition: &str) -> Option<Self> {
        let (name, version) = definition.rsplit_once('.')?;
        let is_number = version.len() == 2 && version.bytes().all(|byte| byte.is_ascii_digit());
        match name {
            _ if !is_number => None,
            "pacs.008.001" if version >= "08" => Some(Self::CustomerTransfer),
            "pacs.009.001" if version >= "08" => Some(Self::BankTransfer),
            "pacs.004.001" => Some(Self::Return),
            "pacs.028.001" => Some(Self::StatusRequest),
            "pacs.002.001" => Some(Self::Status),
            "camt.056.001" => Some(Self::Recall),
            "camt.029.001" => Some(Self::RecallAnswer),
            _ => None,
        }
    }

    pub(super) fn get_layout(self) -> Layout {
        let (root, container, transaction) = match self {
            Self::CustomerTransfer => ("FIToFICstmrCdtTrf", None, "CdtTrfTxInf"),
            Self::BankTransfer => ("FICdtTrf", None, "CdtTrfTxInf"),
            Self::Return => ("PmtRtr", None, "TxInf"),
            Self::StatusRequest => ("FIToFIPmtStsReq", None, "TxInf"),
            Self::Status => ("FIToFIPmtStsRpt", None, "TxInfAndSts"),
            Self::Recall => ("FIToFIPmtCxlReq", Some("Undrlyg"), "TxInf"),
            Self::RecallAnswer => ("RsltnOfInvstgtn", Some("CxlDtls"), "TxInfAndSts"),
        };
        let (header, message_id) =
            if container.is_some() { ("Assgnmt", "Id") } else { ("GrpHdr", "MsgId") };
        Layout { root, header, message_id, container, transaction }
    }

    pub fn is_transfer(self) -> bool {
        matches!(self, Self::CustomerTransfer | Self::BankTransfer)
    }

    /// Returns the names of a payment's amount and of the header's total.
    pub(super) fn get_amount_names(self) -> [&'static str; 2] {
        match self {
            Self::Return => ["RtrdIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"],
            _ => ["IntrBkSttlmAmt", "TtlIntrBkSttlmAmt"],
        }
    }
}
