# B1300: Emptying `--client-ca` kept its only authority valid

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** By reading: after SIGHUP, the gateway logged a warning and went on serving the hub.

**Cause.** A file without a certificate failed the reload, which keeps the previous settings.

**Fix.** At a reload, a file of only blank lines and comments revokes every authority. At the start it is still an error.

**Cost.** A SIGHUP while that file is being rewritten can refuse the hub until the next one.

**Test.** `test_an_emptied_file_revokes_the_only_authority`.
