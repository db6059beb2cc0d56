# The page hid the outcome of some actions

**Found by** a model that tested 0.5.0.

| symptom | cause | fix |
| --- | --- | --- |
| An edit during a slow submission hid the job. A failed **Delete** or **Cancel** left no message. | A reply was dropped once its subject had changed, and an error with the end of its outage. | A notice links to the job or has the error. After the outage, the action is "not confirmed". |
| A table's cancel ignored refused entries, and conflicting options marked each row of a pack invalid. | The replies of a batch were not examined together. | Both are errors of the action. |
| **Open in the editor** dropped `method`. | The editor had no such control. | It has one. |
| Huge estimates and solution counts filled the line. | The compact notation ends at trillions. | Powers of ten, days and years. |
| A carrier had the color of the pieces in its pocket. | Eight colors are shared by all shapes. | Carriers have their own four, also in images. |
| **Erase** and **Discard** kept thin walls. | They changed only the cells. | They also remove the marks. |
| A path back to its start counted as a move. | Only a step back was cancelled. | A move without a displacement is removed. |

**Tests.** One per case in `action_test.py`, `options_test.py`, `drawing_test.py` and `reuse_test.py` of `tests/page/`, and `GivesNoCarrierTheColorOfAPieceInItsPocket`.
