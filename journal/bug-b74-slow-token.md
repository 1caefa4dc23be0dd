# B74: A slow token blocks a payment file

- **Found by** a model that tested the connectors and had not written them.
- **Symptom:** At 100 ms a signature, a run went on for 16 to 22 s after Ctrl-C, or timed out.
- **Cause:** 512 tasks signed on the runtime's four workers.
- **Fix:** Eight requests at a time are signed on blocking threads, and none is sent after a stop.
- **Cost:** Two thread switches for each row.
- **Test:** `slow_service::nothing_is_sent_after_an_interrupt_however_slow_the_signer_is`.
