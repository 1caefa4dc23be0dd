"""Creates ISO 20022 messages between banks 0 and 1, and reads those that Wulan writes."""

import datetime
import uuid
from decimal import Decimal
from xml.etree import ElementTree

BICS = ["AAAADEFFXXX", "BBBBFRPPXXX", "CCCCNL2AXXX"]
IBAN = "FR1420041010050500013M02606"
CREATION_TIME = datetime.datetime.now(datetime.UTC).isoformat()
ACCOUNT_MAP = f"identifier,account\nAAAADEFF,0-1\nBBBBFRPP,1-1\nCCCCNL2A,2-1\n{IBAN},1-2\n"


def create_uetr(number):
    return str(uuid.UUID(int=0xABC << 116 | number, version=4))


def format_agent(name, bank):
    return f"<{name}><FinInstnId><BICFI>{BICS[bank]}</BICFI></FinInstnId></{name}>"


def format_message(definition, root_name, transactions, total_element=""):
    return f"""<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}"><{root_name}>
<GrpHdr><MsgId>M&amp;1</MsgId><CreDtTm>{CREATION_TIME}</CreDtTm>
<NbOfTxs>{len(transactions)}</NbOfTxs>{total_element}<IntrBkSttlmDt>{CREATION_TIME[:10]}</IntrBkSttlmDt>
<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
{"".join(transactions)}</{root_name}></Document>
"""


def format_transfer(number, amount, remittance="invoice", iban=None):
    account = f"<CdtrAcct><Id><IBAN>{iban}</IBAN></Id></CdtrAcct>" if iban else ""
    return f"""<CdtTrfTxInf>
<PmtId><EndToEndId>E{number}</EndToEndId><UETR>{create_uetr(number)}</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Debtor</Nm></Dbtr>{format_agent("DbtrAgt", 0)}
{format_agent("CdtrAgt", 1)}<Cdtr><Nm>Creditor</Nm></Cdtr>{account}
<RmtInf><Ustrd>{remittance}</Ustrd></RmtInf></CdtTrfTxInf>
"""


def format_pacs_008(*transfers):
    """Each of `transfers` holds the arguments of `format_transfer`."""
    total = sum(Decimal(transfer[1]) for transfer in transfers)
    return format_message(
        "pacs.008.001.08",
        "FIToFICstmrCdtTrf",
        [format_transfer(*transfer) for transfer in transfers],
        f'<TtlIntrBkSttlmAmt Ccy="EUR">{total}</TtlIntrBkSttlmAmt>',
    )


def format_pacs_004(return_id, number, amount):
    transaction = f"""<TxInf><RtrId>{return_id}</RtrId><OrgnlUETR>{create_uetr(number)}</OrgnlUETR>
<RtrdIntrBkSttlmAmt Ccy="EUR">{amount}</RtrdIntrBkSttlmAmt>
{format_agent("InstgAgt", 1)}{format_agent("InstdAgt", 0)}
<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>closed</AddtlInf></RtrRsnInf></TxInf>
"""
    return format_message("pacs.004.001.09", "PmtRtr", [transaction])


def read_fields(path, element_name, *field_paths):
    """Return, for each element of that name, the texts at `field_paths` anywhere below it."""
    namespaces = {"": "*"}
    return [
        tuple(element.findtext(f".//{field}", namespaces=namespaces) for field in field_paths)
        for element in ElementTree.parse(path).iterfind(f".//{element_name}", namespaces)
    ]
