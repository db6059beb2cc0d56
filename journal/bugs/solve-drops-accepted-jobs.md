# `solve --config` named no accepted job after a long outage

**Found by** a model that tested 0.5.0.

**Symptom.** After two minutes without a majority, the command exited with 3. It printed neither the results that it already had, nor the IDs of the other jobs.

**Cause.** Rows are printed in order, and the error discarded all that waited behind an unfinished one.

**Fix.** The command prints the last known state of each before it exits.

**Test.** `cli_long_outage`.
