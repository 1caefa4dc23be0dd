# B56: a chunk with wrong contents caused a crash loop

- **Found by** a model that tested storage and had not written it.
- **Symptom.** A page of references got another chunk's bytes. Every start linked it into the fetched snapshot again, and later exited.
- **Cause.** The start and the scrub checked only the checksum, which does not depend on the position.
- **Fix.** Both compare the digest, and drop a wrong chunk from the index.
- **Cost.** A start hashes its snapshot once more, in parallel.
- **Tests.** `a_chunk_with_the_valid_bytes_of_another_is_neither_loaded_nor_linked`.
