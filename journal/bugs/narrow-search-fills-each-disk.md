# A narrowed search fills every disk in turn

**Found by** a model that tested the fixes for full disks. **Open;** no fix has been tried.

**Symptom.** Seven nodes with `--disk 80MiB` ran a search that a job of higher priority had narrowed to one node. After that job's cancellation, the search had 12 to 15 recoveries, and started again:
78 s instead of 7. Before those fixes it took 120 s. The result was right.

**Cause,** by reading. `choose_widths` resumes the open step at its old width, so each successor gets the whole step that has filled its predecessor's disk. Only a finished round widens.
A resumption on all members after a full disk should end that.
