# B891: a hub's events stopped

**Found by** a model that tested the gateway as an outside integrator and had not written it. The tests are in `test_gateway_events.py`.

| Symptom | Cause | Fix |
|---|---|---|
| Behind nginx's defaults, every two-phase payment timed out. | It buffers responses. | The stream has `X-Accel-Buffering: no`. |
| After 16 connections had vanished, new streams got 429 for minutes. | Each comment that fitted the socket's buffer restarted the timeout. | HTTP connections have the client port's keepalive, and end 45 s after the last acknowledgement. |
| A remittance of 110,000 ampersands stopped a Java hub at that event for good. | Since JDK 24, a document may have 100,000 named references. | An event of 100,000 bytes or more uses numeric ones, which do not count. No hub has to change, and no text is cut. |

**Cost.** An HTTP caller that leaves its window closed for 45 s loses its connection, instead of after 210 s.
