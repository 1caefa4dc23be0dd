# B1085: A second `GrpHdr` hid another bank as the only stated payer

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** A pacs.008 arrived as a message although its only agents, in `UndrlygCstmrCdtTrf`, named another bank. It had a second `GrpHdr` with empty agents. Release 0.5.0 has the bug too.

**Cause.** `has_unique_elements` counted the agents of that header, which the delivered document omits.

**Fix.** A document with a second header arrives as a substitute.

**Cost.** None for valid messages.

**The same mistake in a pacs.009.** Any text in `DbtrAgt`, such as `<X>.</X>` or an unknown BIC, hid another bank as `Dbtr`. Now `Dbtr` must be unique, and may be another member only if `DbtrAgt` resolves to the sender. A sender whose `DbtrAgt` is only in its own account map gets a substitute for such a message.

**Test.** Cases 5 to 7 of `test_a_message_whose_first_sender_is_another_bank_is_substituted`, and case 9 of `test_a_valid_message_is_passed_on`.
