# B97: the manual misdescribed a wrong listen address under tcp

- **Found by** a model that tested the operator's procedures and had not written them.
- **Symptom.** A moved replica with a wrong listen address stayed `stalled`, although the page on keys said that it becomes ready.
- **Cause.** That holds only for UDP, as the page on links says. `tcp` has one connection for each direction.
- **Fix.** The page on keys says so too. The behaviour is unchanged.
- **Tests.** None.
