# K28: the nodes of the shard tree have 16 bytes

**Found by** the models that designed the [coded formats](../coded-formats.md), by analysis. Nobody has computed a collision.

**Effect.** With 2^64 hashes for each request, a terminal can find two shards under one root. A faulty member that serves the second makes the payee's
replica decode a proof that the request is inconsistent, although other shards decode to its remittance. The batch's owner may be correct.
No second remittance, no proof against a correct terminal and no change of a balance follows. A faulty terminal with a faulty owner can already settle a
transfer without any remittance, at no cost.

**Options** that keep the verdict unique. None was built.

| Option | Verdict |
|---|---|
| A unique verdict for version 3 | Impossible offline. The remittance gives the signed digest, so it must verify. The proof has the form of a true one, and only a search for the remittance could tell them apart. |
| A replica that gets a proof decodes all shards with error correction | It would find the remittance, but the member can hand its proof to the client directly. |
| A new request version beside version 3 | No gain, since the attacker signs the old one. |
| A new version with 32-byte nodes, and refusal of version 3 | Breaks released clients and stored requests. |
| A new version, and from some rules version on, version 3 requests stay whole in shard forms, as those of version 2 do | **Sound, and breaks nothing.** No correct replica then needs a proof from shards for a later block, so verifiers can refuse one. |

The last changes the request, batch and proof formats, every signer, and the independent check. At n = 31 a shard record would grow by 80 of 310 bytes, and
released clients would lose the saving of `coded`. Released verifiers would still accept the proof.

**Fix in 0.5.0.** The wrong answer was the claim that no remittance exists. The proof now claims only that the payer is faulty, which a collision does not falsify, since the terminal
must have chosen both sets of shards. A client that gets a proof asks every replica for the remittance, for at most a second for each page, and a verified one prevails.
A payer can still withhold its remittance, as it could without a collision.

**Test.** `a_remittance_prevails_over_a_proof_of_the_payers_fault`. It bypasses verification, because no collision is known.
