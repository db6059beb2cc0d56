# A paused peer made a healthy node exceed `--memory`

A tester (a model) sent six records of 260 KB a second to a node of 64 MiB while its peers were paused or slow. It took 66 MiB with one such peer, and 78 MiB with two and a search.

A connection closed only once its own queue exceeded the headroom and no memory was left. So each stalled peer held the headroom, and together they took everything.

Now, while memory is short, the backlogs that have lasted a second may take half of the headroom together, and the longest one loses its connection. Search data has credit and does not count.
Nor does a queue's first message, so a large record still crosses a slow link. The peaks are 54 and 59 MiB.

**Cost.** A slow peer of a node with little free memory is disconnected sooner, and gets those records by anti-entropy.

**Test.** `TcpNetworkTest.StalledPeerLosesItsConnectionBeforeItsBacklogTakesTheHeadroom`.
