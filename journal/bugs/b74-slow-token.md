# B74: A slow token blocks a payment file

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** At 100 ms a signature, a run went on for 16 to 22 s after Ctrl-C, or timed out.
- **Cause:** 512 tasks signed on the runtime's four workers.
- **Fix:** A token signs eight requests at a time on blocking threads, and none is sent after a stop. Doing so for key files too made 100,000 rows take 1.4 to 2.1 times as long as in 0.3.0, at a load average of about 180 on 32 cores.
- **Cost:** Two thread switches for each row that a token signs.
- **Test:** `slow_service::nothing_is_sent_after_an_interrupt_however_slow_the_signer_is`.
