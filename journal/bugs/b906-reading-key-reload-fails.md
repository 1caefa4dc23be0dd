# B906: a failed reload of `reading.key` made events unreadable

- **Found by** a model that tested the gateway as an outside integrator and had not written it.
- **Symptom.** After a rotation, a gateway whose new file had mode 640 sent payments as `unreadable`, logged nothing and stayed healthy. The hub stored those ids, and so never got the messages.
- **Cause.** The reload discarded its error, and the stream took a missing key for a payer's fault. A file that was not copied yet had the same effect.
- **Fix.** Before it calls a credit unreadable, the gateway reads the key directory again. If it lacks its bank's published key, the stream ends with the cause in the log, and it and `/health` answer 503 until the file is right.
- **Cost.** One query for each page with an unreadable credit. No payer can cause the wait. After the loss of a key, it lasts until the bank publishes another.
- **Test.** `test_an_event_waits_for_the_published_reading_key`.
