# A tab that followed a sign-out late erased designs and packs

**Found by** a model that tested the page after 0.5.0.

**Symptom and cause.** A frozen tab woke after its user had signed out and in again, and encrypted the items of the new session. That session wrote new lists, which replaced the encrypted ones at the next sign-in.

**Fix.** The storage names the session that has opened the items. A tab that follows a sign-out leaves those of a later session alone.

**Test.** `test_tab_that_follows_a_sign_out_late_leaves_the_items_of_the_next_session`.
