# Delivering remittances

## Problem

No interface returned a remittance, and the payee could not look up its own credit. The answer must be provable offline, cover
the history of 0.1.0, and still work once a replica holds only some requests in full.

## Options

| Option | Verdict |
|---|---|
| Put the remittance in the entry | Every replica needs it for the Merkle root, and old blocks lack it. |
| Ship the signed request with the receipt | Provable, but the text is hidden in an encoding, and the signature adds nothing. |
| Add the remittance to the receipt, and recompute the request digest from it and the entry | Chosen. It needs no new commitment. |
| Put remittances in the page | A replica that lacks one request could not answer the page. |
| A second query, by position, whose answer may be partial | Chosen. It also turns a repeat into the first receipt, and verifies a payment file's rerun. |

`Store::read_requests` is the only read of payloads for terminals, and may answer "not here" for each. The client keeps asking
until all replicas have refused. For other queries f + 1 equal refusals suffice, but f + 1 replicas may all lack a payload.

## Speed

Nothing records which batch holds a request, so a query reads a block's batches until it has found all. With 100,000 transfers
of 1 KB in large blocks, `feed --all` took 39.9 s in pages of 100 and 7.6 to 11.9 s in pages of 1,000, at a load average of
about 50. The default for `--all` and `--follow` is now 1,000. Together with buffered output, three alternating runs at a load
of about 30 went from 7.0 to 7.9 s to 3.6 to 4.6 s. Rows without receipts take 0.6 s.

Fetching the next page while printing was rejected: a slow reader of standard output would let those queries time out.
The remaining cost is reading whole batches. An index of a bank's own requests would remove it.
