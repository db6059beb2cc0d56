# Cards lost at the timeout of `generate`

**Found by** a model that tested 0.4.0.

**Symptom.** With a wide range of move counts and `--max-seconds`, `generate` printed no card, although its easy attempts had finished.

**Cause.** Outcomes are accepted in the order of the attempts, the slowest first. A stop dropped those that waited for an earlier one.

**Fix.** After a stop, the waiting lots are accepted too. The progress line and the one-minute timeout count a lot when it is found.

**Cost.** The waiting lots never complete a pack, so that a complete pack stays independent of timing: at most `--count` minus 1 cards are printed then.

**Test.** `LotGeneratorTest.ReturnsALotThatFinishedBeforeTheEarlierAttempts`.
