# The memory of requests

Twenty slow readers of one large `solution.svg` took a node with `--memory 256MiB` to 483 MiB. Only pages and
batches had a budget, and it was separate from that of the searches.

Every body, parser, reply and import now reserves from the node's accountant. The same test peaks at 73 MiB.

- One queue would let a reader that stalls for 30 s delay every small request, so there are three, by size.
- A request never waits while it holds a reservation of a queue. An image therefore reads its job twice: once for
  the estimate, and once to draw.
- The first estimate counted the JSON tree, at 40 times the stored size. A job with 30,643 depths then needed
  24 MiB, and a node with 64 MiB refused it for good. Moves are now serialized one at a time, and it answers.
- An estimate comes from the node's own record. A result that arrives during the read is counted only once its
  reply is built.
