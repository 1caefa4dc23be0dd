# B4201: The gateway's 404 and 405 had no admi.002

- **Found by** a model that tested the gateway's public interface and had not written it.
- **Symptom:** A wrong path or method got an empty body, although the manual promises an admi.002 with every status but 200.
- **Cause:** The router had its library's default fallbacks.
- **Fix:** Both fallbacks answer like any other refused call.
- **Cost:** None.
- **Test:** `test_an_unknown_path_or_method_gets_admi_002`, which fails without the fix.
