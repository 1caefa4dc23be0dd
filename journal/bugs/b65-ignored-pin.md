# B65: a faulty member ignored the pin of `full` replication

**Found by** a model that tested consensus and had not written it, with one patched replica.

**Symptom.** After `replication --pin full`, that replica's coded batches still settled, and the others stored one shard of each remittance.

**Cause.** Only a lane's owner obeyed the pin. Custody followed each batch's header.

**Fix.** Under the pin, a member's duty to store its own bank's requests covers every request of an epoch that was decided with it. A scan reads that from
the epoch's decision, so the duty survives restarts and wipes, and no replicated state changed. `audit` no longer counts a request as sharded if it is also stored whole.

Refusing such batches was no option. A batch belongs to no epoch, so voters cannot tell it from one that a correct owner sealed before the pin, whose lane would then stop for good.

**Cost.** Those payloads have the margin of their own mode until the background fetch ends. The faulty member causes that traffic, and is not named.

**After the pin.** A model that tested the first fix showed that the duty ended with the pin: a disk that was replaced later got only its share of those payloads. Now every
scan of a stored block looks up its epoch's decision. The history fill stores the latest blocks first, so that decision may still be absent. The heights are then scanned again if it arrives with a pin.
Counting an unknown decision as a pin would make each rebuild of a coded cluster copy the epoch at the fill's lower end. A scrub or a rebuild under `partial` or `coded` now reads
each block twice, though not its batches. We did not measure that.

**Quadratic rebuild.** Another testing model found that this search made a rebuild quadratic. Each scan began it anew, and a search that exceeded the scan's read limit left
one height per scan. Each step of the fill also had the undecided heights scanned again. Both costs grow with the square of an epoch's length. The searches now carry over
from scan to scan and resume at the absent block.

**Tests.** `crates/lab/tests/simulation/pinned_replication.rs`. The simulator's check of custody now includes the pin.

**In 0.5.0** [one agreed retention](../agreed-retention.md) has replaced this mechanism.
