# A local cluster selected a port that browsers block

**Found by** CI, in `firefox_sign_out`.

**Symptom.** Firefox showed `about:neterror?e=deniedPortAccess` instead of the page of a node on port 10080.

**Cause.** The harness does not select that port: without `--base-port`, `cluster up --local` drew its range from 10,000 on. Firefox, Chromium and
Node's `fetch` refuse the "bad ports" of the Fetch standard, whose highest is 10080. So one in 22,768 nodes of users had no page either.

**Fix.** The range begins at 10,081. Every other port of a test is fixed (7400 to 7501), follows such a range, or is an ephemeral one of the
kernel, from 32,768 on. None of these is blocked.

**Other random choices.** The harnesses' generators have fixed seeds. The unseeded choices are names, keys, and the node that a client asks,
and no assertion depends on them. Two clusters that one test creates before it starts either can still overlap, in about one of 2,000 such tests.

**Cost.** None.

**Test.** `LoopbackPortsTest.SelectsNoPortThatBrowsersBlock`.
