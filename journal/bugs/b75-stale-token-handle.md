# B75: A stale token handle signed with another key

**Found by.** A model that tested token keys and had not written that code.

**Symptom.** After other code had initialised the module again, one of two open keys sent only invalid signatures.

**Cause.** Its handles now named the other key's session and object, and only a new session's signature was verified.

**Fix.** Every signature is verified. Idle sessions belong to the module, which forgets one whose handle a new session gets.

**Cost.** One Ed25519 verification for each signature.

**Test.** `test_a_stale_handle_does_not_sign_with_another_key`.
