# A long non-ASCII key made every row of a pack invalid

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** An `--idempotency-key` of 255 Cyrillic letters was valid for one puzzle, but not for a pack.

**Cause.** The client hashes a row's key if its suffix takes it beyond the limit. It counted bytes, but a node counts characters.

**Fix.** A key of over 256 bytes is counted in characters. Each row key that was valid is unchanged.

**Test.** `test_pack_accepts_the_longest_multibyte_idempotency_key` in `solve_process_test.py`.
