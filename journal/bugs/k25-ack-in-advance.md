# K25: an ack made in advance survives a rejoin (open)

**Found.** By the model checker. A liar acks a forged batch under its next incarnation and rejoins. With f further liars, the
batch has f + 1 acks.

**Cause.** A rejoin keeps the member's keys.

**The first argument** was that whoever controlled the replica has read its keys, and can repeat after the rejoin whatever it said before.
A model that had not written it checked it by reading the code. No code was tried.

**Verdict: the argument has a gap, and its conclusion holds.** It assumes that the attacker keeps the keys. One that does not can only leave
statements behind. An ack is authenticated by its link, so it must be delayed on a link of the old process, to a peer that has executed the
rejoin but has no link to the new one. Binding acks to the rejoin's nonce would stop exactly that, which is the case of the test.

But the same attacker has stronger statements, which are signed, so the next f liars can store them:

| Made in advance | With f later liars | Can the nonce void it? |
|---|---|---|
| An ack | A forged batch executes | Yes |
| A batch of the next incarnation, which counts as its owner's ack | The same | Yes, if the incarnation's first parent digest were the nonce |
| A signature on the header of an invented block | A forged receipt | **No** |

A receipt is verified offline, against the keys alone. The verifier knows of no rejoin, so it accepts that signature before and after one.
To void it, verifiers must learn of something that replaces the key, and that is a key replacement. So no rejoin can end a liar's
count among the f, and while it counts, f further liars exceed the bound. Voiding only its acks would let the test pass without making any run safe, so it was not built.

**Cost and limits.** A member that has lied counts as faulty until its keys are replaced, as the [guarantees](../../docs/guarantees.md#when-a-repaired-member-stops-counting) say.

**Tests.** `repairs::ack_that_a_liar_made_in_advance_ends_with_its_rejoin` is expected to fail.
