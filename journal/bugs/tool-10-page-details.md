# Gates, outlines, tokens and the banner

**Found by** a model that tested 0.4.0.

**Symptom.** A gate under a piece became invisible after **Use as the start**. A goal of two blocks had no outline, and the histogram's table no optimum. A wrong token signed out other tabs. A failed Cancel's error outlived the outage. The banner took 6.02 s and linked to nodes that were down.

**Cause.** A covered gate becomes masks, which no board drew. Any goal that named most classes counted as a tile puzzle. Status 401 cleared both storages, and an unchecked token replaced the remembered one. Only the next action cleared an error. The poll interval and timeout summed to exactly 6 s.

**Fix.** A cell that masks open only to the goal's pieces is drawn as a gate. A tile goal is one whose single cells fill most of the board. Status 401 removes only the rejected token, and a token is remembered after its first success. An error ends with the outage, or with its button. The interval is 1 s, and links go to nodes that were up.

**Cost.** One status request per second and tab, for one in two.

**Tests.** `tests/page/board_test.py`, `access_test.py` and `action_test.py`.
