# B1600: an idle replica reported `clock_skewed` for a moment

- **Found by** a model that wrote a test for [K16](k16-wrong-majority-clocks.md), in the simulator. It was not observed on real processes.
- **Symptom.** With correct clocks, an idle replica was not ready between the execution of a heartbeat block and its certificate.
- **Cause.** The health check added the idle duration, which is measured from the latest certified block, to the ledger time of the latest executed one. So 30 s counted twice.
- **Fix.** The idle detector adds it to the certified time. That has no cost.
- **Test.** `idle_replica_reports_no_skew_while_a_heartbeat_block_awaits_its_certificate`.

**Second reader.** A model that had not written it read the last edit of `recovery_time_does_not_depend_on_the_length_of_an_outage`. It is as strict as the original: for each protocol, one of three outages must have view requests, and those must last to its final 10 s. A run without any must now repeat its status that long. The bounds on the recovery are unchanged.
