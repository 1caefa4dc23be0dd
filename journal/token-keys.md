# Keys in a PKCS#11 token

`Signer::sign_digest` cannot fail, which suits a replica and not a device.

| Option | Problem |
|---|---|
| Return an invalid signature, or panic | The user sees `invalid_signature`, or a payment file dies in the middle. |
| Make `Signer` fallible | Every vote in the consensus code would handle an error that cannot occur. |
| A fallible supertrait, `ClientSigner` (built) | Three constructors now return a `Result`. `Arc<dyn Signer>` still coerces, and a token cannot be given to a replica. |

The key file names the token key, so every `--key`, `--new-admin-key` and `read_key` works unchanged. An RFC 7512 URI would have needed a
second kind of argument in each, and invites a PIN on the command line.

## Speed

SoftHSM 2.6, 50,000 transfers, on a shared machine:

| Client | Time |
|---|---|
| `transfer --file`, key in a file | 2.8 s |
| `transfer --file`, token, 4 threads | 11.5 s |
| Python, token, one list | 43 s |
| Python, token, lists of 1,000 (one run) | 16.7 s |
| The same on 4 threads, with the GIL released | 14.2 s |

One list is slow because Python signs all of it first, and then signs again each request that has waited 3 s. Releasing the GIL was expected
to scale with the threads, and gained only 15%; the cause was not examined. It stays, because a call to a remote token must not stop the interpreter.
