# One tab overwrote the design of another

**Found by** a model that tested 0.4.0.

**Symptom.** A design drawn in a tab that was then closed was gone after any change in an older tab. A reload of an unedited tab showed another tab's design. A 1.6 MB file and a reload lost the history.

**Cause.** Each change replaced the shared history with the tab's own. A tab stored its own copy only at its first change. The current design counted against the history's size limit, once per version.

**Fix.** A change is appended to the shared history, in which the last design of each tab is evicted last. A tab stores its copy when it shows the editor. Equal texts are stored once, the current design is outside the limit, and a design that does not fit no longer ends the history.

**Cost.** Each change also reads the shared history. Histories of 0.4.0 load unchanged.

**Tests.** `tests/page/storage_test.py`.
