# ISO 20022

Banks exchange pacs and camt messages, and Wulan read only CSV. A message must pay once however often it is delivered, and a million
transactions must take at most 1.5 times the CSV's time, in under 1 GB.

## Decisions

| Question | Choice | Alternative, not built |
|---|---|---|
| Reruns | A message fills the CSV's `ListBuilder`, and a return is a row with a proof. So one rerun rule covers all three. | pacs.002 as the record: it has no element for pending requests, and gateways move it away. |
| Parser | quick-xml events, with one transaction in memory as paths and texts. Depth and size are checked at each event. | serde structures, which give no control over either |
| Finding a return's credit | One scan of the feed for the whole message, or the position in `OrgnlClrSysRef` | A payee's index by UETR on each replica: state for every credit, to serve a few |
| The date of a day's camt.053 | The user states it. | The rows' times: an empty day has none, and a day can span midnight. |
| Correspondent messages | `INDA`, `INGA`, `COVE` and intermediaries are refused. | Paying them would settle a second time what settles in the agents' own books. |
| An earlier pacs.002 | It is removed before a rerun sends anything. | After a crash it could say `RJCT` about a settled transaction. |

Checking the currency column exposed an older fault: `--amount-format 1234.56` paid a hundred times the amount on a ledger with exponent 0.
The format's decimals are now compared with the exponent.

## Results

[Benchmarks](../docs/benchmarks.md#iso-20022) has the times: 0.93 to 1.18 times the CSV's for a million transactions, in 0.52 GB. The first
version met the target, so nothing was tuned. The machine was overloaded, which slows the payments as well as the parser; the ratio on an
idle one is not measured. Neither are large pacs.004 and camt.053 files.

These checks used files that are not in the repository:

- libxml2 validated the 18 pacs.002 and 3 camt.053 files that the tests wrote against ISO's schemas, as copied in `moov-io/fedwire20022` and
  `moov-io/iso20022`.
- 71 public messages came from `phoughton/iso20022-cbpr-ur` and PyPI packages; some are invalid on purpose. 6 were read, with the UETR, amount and remittance
  that lxml finds. 65 were refused with their cause, 56 of them as `INDA` or `INGA`. With the currency and the method replaced, 16 were read, and none misread.
- Of 45 variants of an account map, 26 gave the same payments. The other 19 had damaged identifiers or rows, and were refused with the cause.
