# `--strict` skipped a column of moves, and left `duplicate_of` empty

**Found by** models that tested 0.5.0 and its first fixes.

**Symptom.** A wrong figure under `Min moves` passed. `--strict --csv` reported a duplicate, but its row did not name the original.

**Cause.** Only two column names were known. Each row was printed before the analyses that find the duplicates.

**Fix.** A column is checked if its name is "moves" with words that keep the meaning, such as "min" or "number of". With `--strict --csv`, a chunk of 1,000 rows is printed after its analyses.

**Rejected.** Any name with "moves": `Max moves` and `first moves` state other figures, and would fail a correct pack.

**Tests.** `StatedFigureTest.ReadsEachUsualNameOfTheOptimum` and `test_csv_names_the_original_of_each_duplicate`.
