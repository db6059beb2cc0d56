# Options outlived their design

**Found by** a model that tested 0.4.0.

**Symptom.** **Open in the editor** kept the previous options and tag. A similar puzzle pasted over the text kept Target, Name and Metric. A typed Name changed the board size of a car list.

**Cause.** Opening a job set no job option. Replacement was inferred only from how much of the text differed. The Name was sent as the file name, from which the node reads a car list's size.

**Fix.** Opening a job sets every job option to the job's, and the limit fields accept every value that a job can have. An edit that replaces the whole selected text loads another file. The page applies the Name after the check.

**Cost.** None.

**Tests.** `test_opened_job_replaces_the_options_of_the_previous_design` in `tests/page/options_test.py`; `test_similar_puzzle_pasted_over_the_text_inherits_nothing` and `test_name_does_not_change_the_board_size_of_a_car_list` in `text_test.py`.
