# Timeouts that back off

**Problem.** With 600 members on a congested network, pings waited behind the search's own data, and a job [failed 13 attempts at one depth](balance-at-600.md).
Any received byte already counted as life, but a peer's bytes can wait behind its data for other peers. No timeout learned from a false suspicion.

## Decision

`PeerHealth::get_extra_timeout()` is added to the timeouts of silence, delivery, search gathers, link checks, copies, heartbeats, votes, the removal of workers and the check for orphaned jobs.

| part | value |
| --- | --- |
| The cost of a false suspicion | Half of the last step, at most 10 s. It was an eighth, and only for silence and search gathers. |
| The backoff | Twice the reported silence, if the peer answers within 10 s and without a disconnect. At most 10 s; it falls by 1 s per minute. |

Heartbeats spread the backoff. Otherwise each of 600 members would need a failed attempt of its own, and a new driver would forget it. Only a distributed search raises it.
An unanswered join is repeated once, because its reply waits behind the replay's data.

Unchanged: the election timeout, which `/healthz` depends on; the successor's ping of 150 ms, which follows a member's whole timeout; hedging and stragglers, which compare with measured delays;
and TCP's 10 s to connect and 17 s without an acknowledgement, which limit any tolerance of silence.

## Figures

All are simulated. When each of 9 nodes in turn pauses for 3 s, a job had 8 or 9 recoveries, and now has 1 (ten seeds).

I also made every message wait behind its sender's search data, from one moment on. At 400 µs per byte on 24 nodes, 8 of 10 seeds kept 23 or 24 members, with 1 or 2 recoveries.
In the other two, the sudden delay exceeded the first invitation's or heartbeats' timeout, and 85 or 93% of the work was replayed. In 12 settings on 24 and 64 nodes,
one seed each, the recoveries fell from 30 to 15, and the restarts at depth 0 from 4 to 0. One setting had not finished its ten depths after 10 minutes. These runs preceded the limit on the coordinator's part, below.
They are no test: they depend too much on the seed, and a tiny puzzle ends fastest if all members but one are excluded.

## Wrong guesses

- **Backing off whenever a dead node answers a heartbeat again.** Cut links do that too, and a partial cut of 81 nodes took 31 s against its limit of 25. That part is now at most two steps.
  The same test takes 9 to 56 s over eight seeds, so its one seed passes by chance. The extra timeout is rounded down to ticks, and the pings keep their old interval, partly so that short steps keep their timing.
- **A ping interval that grows with the backoff** delayed the refusal of a peer without a connection.
- **A failing test of spills looked like a changed random sequence.** It passed on about 1 seed in 20, because of a bug: queued writes kept the released log file, so the next attempt's spill failed too.
  The invitation now waits for the removal, for up to 1 s.

## A second reading of the recovery plan

- The wait for a silent node applied only if over half of the search would be lost, so not to 49% of ten hours. It now also applies from 2 minutes.
- `has_quorum` only keeps a driver from preferring repetition. **Open:** one that hears no majority and can restore nothing still starts at depth 0, after at most 15 s.
- **Open:** any stopping node cancels that wait, although a stop has 60 s. A silent node during a rolling restart can thus cost a rollback. Neither affects a result.

## The wait for missing nodes repeated a link check

The wait for missing holders began only when a plan existed. After a partial cut, a wait of under a second thus cost a second invitation, whose link checks took
10 s, because the first exclusions had expired. The wait now counts from the first invitation. Over seeds 1 to 10, the partial cut of 81 nodes takes 10 to 39 s (mean 18)
instead of 12 to 51 s (mean 22). Two seeds still exceed the test's 25 s.
