# B1085: A second `GrpHdr` hid another bank as the only stated payer

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** A pacs.008 arrived as a message although its only agents, in `UndrlygCstmrCdtTrf`, named another bank. It had a second `GrpHdr` with empty agents. Release 0.5.0 has the bug too.

**Cause.** `has_unique_elements` counted the agents of that header, which the delivered document omits.

**Fix.** A document with a second header arrives as a substitute.

**Cost.** None for valid messages.

**Still open.** In a pacs.009, any text in `DbtrAgt`, such as `<X>.</X>`, hides another bank as `Dbtr`. It counts as an unknown agent.

**Test.** Case 5 of `test_a_message_whose_first_sender_is_another_bank_is_substituted`.
