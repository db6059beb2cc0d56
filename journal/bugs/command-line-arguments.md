# An empty `--name=` took the next argument, and a path in brackets was another path

**Found by** a model that tested 0.5.0.

**Symptom.** With an unset shell variable, `hints --output= a.toml b.json` replaced the design `a.toml`, and `solve --tag= --strict pack.csv` passed a wrong pack.
`solve '[draft]'` solved the directory `draft`.

**Cause.** CLI11 reads `--name=` as `--name`, and `[a,b]` as a list.

**Fix.** `escape_arguments` gives the first an empty value, which the options already refuse, and hides a closing bracket from the library.

**Test.** `test_bad_usage_names_its_cause_and_exits_with_2` in `offline_test.py`.
