# The page at a host name

**Found by** a model that tested the fixes for 0.4.1.

**Symptom.** At `http://workstation:7401/`, **Solve** showed a script error and submitted nothing. Copying the hardest start failed there too, as in 0.4.0.

**Cause.** `crypto.subtle`, `crypto.randomUUID` and `navigator.clipboard` exist only in a secure context, and the tests used only `127.0.0.1`.

**Fix.** The request's digest is FNV-1a, the key comes from `crypto.getRandomValues`, and `copyText` uses the browser's copy command.

**Cost.** That command is deprecated, but no other works outside a secure context.

**Test.** `tests/page/host_name_test.py`, in Chromium and Firefox.
