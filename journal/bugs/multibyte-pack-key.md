# A long non-ASCII key made every row of a pack invalid

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** An `--idempotency-key` of 255 Cyrillic letters was valid for one puzzle, but not for a pack.

**Cause.** The client hashes a row's key if its suffix takes it beyond the limit. It counted bytes, but a node counts characters.

**Fix.** The client counts characters too, so it hashes only a row key that a node would refuse.

**Undone.** The first fix counted a key of up to 256 bytes in bytes. A model that tested it found that a pack with a key of 128 `é` then got other job IDs than with the client of 0.4.0.

**Tests.** `test_pack_accepts_the_longest_multibyte_idempotency_key` and `test_pack_appends_the_index_to_a_multibyte_key_that_fits` in `solve_process_test.py`.
