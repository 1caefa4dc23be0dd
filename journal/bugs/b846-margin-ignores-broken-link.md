# B846: the fault margin ignored a broken link between two other members

**Found by** a model that tested links on real processes and had not written the code.

**Symptom.** With the path between members 1 and 2 down, member 0 reported a margin of 1. Its planned stop then halted the ledger.

**Cause.** The margin used only the own links.

**Fix.** `Progress` already lists the peers whose large probes do not arrive. It now also lists those that have been silent for 4 s, unless they are more than f. Each replica takes a [minimum](b1552-margin-counts-too-many-members.md) vertex cover of the
links that working members report, and counts it as `link_broken`. That needs no new message, and 0.5.0 draws a conclusion only from f + 1 such claims, which is then true.

**Cost.** A liar can lower the margin by one, as it can by claiming to be unhealthy. With a single link, the status may name either end. A link between two replicas of 0.5.0 stays unseen.

**Test.** `broken_link_between_two_other_members_uses_up_the_margin`.
