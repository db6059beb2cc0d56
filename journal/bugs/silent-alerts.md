# Two alerts did not fire

**Found by** models that read 0.4.0 and tested its fixes.

**Symptom and cause.** A straggler leaves its search, and reports no speed a minute later, but `NeroliNodeSlow` needed two
minutes of samples. `NeroliStoreErrors` needed an increase, which an error of the start does not show after a long outage or an earlier error.

**Fix.** The first rule uses a node's last relative speed of five minutes. The second also fires for any error in the first
ten minutes of a process, by the new metric `neroli_start_timestamp_seconds`.

**Cost.** None.

**Test.** `tests/http/alert_rules_test.yml`.
