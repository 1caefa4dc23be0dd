# The HTTP API

## What a call carries

| Option | Verdict |
|---|---|
| The replica signs for the caller | No: one replica could then spend from all its terminals, and there would be no failover. |
| A request as JSON fields and a signature | The caller must build the canonical bytes anyway, to sign them. A second form adds only ways to disagree, which would all read `invalid_signature`. |
| The signed bytes in hexadecimal, and results as JSON | Chosen. A signer in plain Python is 30 lines. |

Receipts have one JSON form in the API, the command line and Python, so each verifies the others'. Amounts in it are strings.

## Batches

The gateway first had one session for each message. A call now has one session, so the limit on unverified messages and
the separate pool for senders of invalid signatures apply as on the client port. Replies name a request by its digest, which
excludes the signature. The refusal of a forged copy would therefore have stood in for the receipt of the valid one in the
same call, so such a call is an error.

Each receipt repeats its block's certificate. Sharing them would shrink a response, but make every caller reassemble
receipts. It was not needed: 20,000 to 29,000 transfers a second pass through one of four local replicas. Certificates are
larger with 31 replicas, and that was not measured.

## Why it is off

A bank whose terminals use the SDK gains nothing from another port. Requests are signed, but statements and receipts are
confidential, so plain HTTP on anything but loopback is an error at start, not a warning.
