# B580: A payer could make the payee's event malformed

**Found by.** A model that tested the gateway with hostile texts.

**Symptom.** With `<xml:a/>` in `SplmtryData`, the hub's parser refused the event, again after each reconnection.

**Cause.** The gateway wrote every namespace that its own parser accepted, here a reserved one.

**Fix.** Names and namespaces must be in a subset that common parsers accept. Any other message reaches the hub as text.

**Test.** `test_a_message_of_another_payment_is_only_text`.
