# B1045: An empty `DbtrAgt` hid another bank's `Dbtr`

**Found by.** A model that tested these fixes and had not written them.

**Symptom.** A pacs.009 with `<DbtrAgt/>` and another bank as `Dbtr` arrived as a message.

**Cause.** `CheckedPaths::new` took any `DbtrAgt` element for an agent, and then skipped `Dbtr`.

**Fix.** The party is also checked unless its agent has a child with text.

**Cost.** None.

**Test.** Case 1 of `test_a_message_whose_first_sender_is_another_bank_is_substituted`.
