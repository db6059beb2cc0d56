# "Forget token" did not sign out

**Found by** a model that tested the page of 0.5.0.

**Symptom.** The next designer got the last one's designs, tags and packs, also through Undo. After a sign-in on two nodes, Back returned to the first as the administrator. A second tab kept
the old list. A revoked tab could fall back to a remembered token.

**Cause.** The button removed one key of one origin. Stored items had no owner, and each request read the token anew from either storage.

**Fix.** `web/common/session.js`:

- Stored items belong to the token's name, so the workspace opens only once a node has named a new token. A document shows one user; another one reloads it.
- A sign-out encrypts the user's items with the token. That needs no question, loses no design, and leaves nothing to read. Only a full storage or an insecure context asks.
- It changes a cookie, which other ports and sibling hosts see, also those whose node is down.
- A tab's token ends when the tab shows another origin, so Back has none.

**Not fixed.** A node with another IP address or domain shares nothing with this origin. Its other open tabs, and a token that was remembered there, stay signed in.

| attempt | why it fails |
| --- | --- |
| A hidden frame, or a request that gets `Clear-Site-Data` | Browsers partition the storage of another site by the top-level one. Not built. |
| A pop-up that visits each node | It cannot reach a node that is down, which is why a user changes nodes, and waits at each untrusted certificate. Not built. |
| A count of sign-outs per token in the cluster | It would work, and sign out every browser that has the token. It needs a new route and replicated record, and is left to try. |

**Cost.** The first request of a sign-in precedes the editor. After a rotation, the user enters the previous token first to get the designs back.

A model that tried the fix found that rotation, which had lost them, and that a reload could switch a tab to the token that another tab had remembered. Each tab now keeps its own session.

The test of Back then failed in CI: Firefox lost the page's last write in 6 of 32 runs. Without that write, only a reload now keeps the token; 0 of 32 runs kept it.

**Tests.** `tests/page/sign_out_test.py`.
