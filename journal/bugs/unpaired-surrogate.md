# One unpaired surrogate failed a whole batch

**Found by** a model that tested 0.4.1 before its release.

**Symptom.** A batch in which one entry had the escape `\ud800` got 400 as a whole. A JSON array file with one lost all its puzzles.

**Cause.** The whole text is validated before it is split into entries, and the JSON library treats that escape as a syntax error.

**Fix.** The text is validated and split in a copy of equal length without unpaired surrogates. Each entry is then parsed from the original.

**Cost.** One more copy of the text while it is split. The error for an invalid job ID, or for a syntax error in the same string, quotes an
unpaired `\uDXXX` as `\uFXXX`.

**Second fix.** A model that tested the first found that errors quoted `\udz` as `\ufz`: each `\ud` was replaced. Only unpaired surrogates are now.

**Limit.** Invalid UTF-8, over 64 levels of nesting and a number beyond the range of a double still make the whole text invalid JSON.

**Tests.** `test_unpaired_surrogate_fails_only_its_entry` in `request_isolation_test.py`, and
`ReportsAnUnpairedSurrogateForItsElementOnly` and `QuotesTheOriginalTextOfASyntaxError` in `ambiguous_input_test.cc`.
