# A preview moved a button during a tap

**Found by** an intermittent failure of the phone test, and confirmed with a touch that was held while the preview arrived.

**Symptom.** On a narrow screen, a tap on **Solve** just after a paste did nothing.

**Cause.** The new preview is above the buttons, and moved them by about 200 pixels between the press and the release.

**Fix.** The result of a check is shown only 300 ms after the end of a press on the button bar.

**Second fix.** A model that tested the first found that the forecast and a failed check still moved the button, by 22 and 46 pixels. Both wait too.

**Tests.** The three `test_*_does_not_move_a_pressed_button` in `tests/page/phone_test.py`.
