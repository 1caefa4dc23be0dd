# B286: a 400 did not name a batch element of another type

**Found by** a model that tested single promises on real processes and had not written the code. A `null` gave only a line and a column (P117).

**Cause.** The type was checked while the whole body was parsed.

**Fix.** Each element stays raw JSON until it is decoded. A first version built JSON trees, which by calculation let 1.2 MB of input allocate 150 MB.

**Test.** `test_an_element_of_another_type_is_named` fails without the fix.

**Cost.** Each element is scanned twice. That was not measured.

## Malformed headers

**Cause.** hyper itself refuses malformed or oversized headers, with a 400, 414 or 431 that has no body, and it has no hook for that response.

**Fix.** That response is all that hyper writes between calls. The server holds it back, adds the JSON body, and then discards further input as after any last response.
The connection's phase could not mark the time between calls, because each flush of a stream of events ends the phase `Writing`. So a call lasts until hyper has dropped and flushed its body.

**Tests.** `test_an_error_for_a_malformed_header_has_a_body` was expected to fail before. `malformed_or_oversized_headers_get_a_json_error` adds later calls of a connection, and the 431.

**Cost.** One more allocation for each response. By the code, a pipelined request that is refused while the previous response is still unsent gets no body.
