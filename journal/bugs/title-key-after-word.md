# A setting after a word in a grid's title was ignored

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** `Expert exit left` and `Easy target C` became names, and the lot kept its default exit and target.

**Cause.** A key after almost any word counted as part of a sentence.

**Fix.** A key counts after any word, except in `no exit`, `last exit` and `of a kind`.

**Cost.** A name such as `Big target B` needs `--format grid` if `B` is another vehicle than the target.

**Test.** `RejectsAContradictingKeyAfterAnyWord` in `ambiguous_input_test.cc`.
