# Request ids for processes that share a key

## Problem

An id was a key and a microsecond. Three forked Python workers paid 6,000 equal transfers, all reported as settled, and 5,527
were debited. Equal transfers in one microsecond had equal bytes, so the ledger saw a retry, and one receipt answered both.

## Options

| Option | Verdict |
|---|---|
| Random low or high bits in the time | A microsecond time needs 52 bits. The other 12 cut those collisions from 8% of payments to 2 in 100,000, not to none. |
| A nonce in the body only | The digests differ, so nothing is misreported, but the ids still collide. One payment becomes a `conflict`, and a lookup of its id returns the other's receipt. Signing it again would change bytes that the caller has stored. |
| A lock file, or a lease from the ledger | A lock does not span machines, and signing must work offline. |
| A random 64-bit nonce in the id | Chosen |

Entries and their hashes hold the id, and stored ones cannot change. So the time's top byte announces the nonce, and an id
without one keeps its bytes. The cost is 8 bytes in a request, an entry and the duplicate table. A program that decodes other
programs' entries must learn the new form, as it must for references.

Each nonce comes from the operating system. A generator in the process would be copied by a fork, which is the case at hand.

## Mistakes

- The flag was first the top bit. That made a lookup of the largest time malformed, which the independent client's test caught.
- JSON must refuse a time with the flag. Otherwise a forged entry whose fields are shifted by 8 bytes has a real entry's hash.
