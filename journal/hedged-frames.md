# Stalls of single links

Figures are from one-core virtual machines with a tunnelled network.

## Problem

On 600 machines, about one wide depth in five ended 200 to 350 ms after its slowest node
(`depth-exchange.md`). Five changes to TCP and to the frames had not helped, and the cause was unknown.

## Finding the kind of stall

A temporary build put the send time into each frame, and logged frames that were 40 ms later than the
link's fastest. UDP probes ran beside it on the same links. `sliding-step-2g`, 64 machines, 512 links:

- About three stalls of 120 to 400 ms per job hit **one direction of one link**. Its two queued frames arrived
  together. UDP probes between the same two machines were on time, and so were both machines' other links.
- The stalled frames had 15 to 50 KB. TCP retransmitted the last one, and the peer reported it as a duplicate.
- Shorter delays of 40 to 150 ms hit all links of one machine at once, probes included.

600 machines have 9,600 links, which predicts 55 stalls or 9 s per job. That matched.

| guess | test | stalls over 100 ms per job |
| --- | --- | --- |
| none | | 1 to 6 |
| a receive window below one 60 KB segment | `SO_RCVBUF` of 4 MB | 1 and 2 |
| BBR's pacing | cubic | 3 and 3 |
| both, and the send buffer | | 1 to 5 |
| large segments | `TCP_MAXSEG` of 30,000 or 15,000 | 0 to 2 |
| **send the frame again through a third node** | | **0, 1, 0**, and 0 in 16 further jobs |

The cause below TCP is still unknown. A LAN has the same symptom when the last segment of a burst is lost,
so the remedy is general, and the segment size was left alone.

## Options for the trigger

| option | verdict |
| --- | --- |
| The receiver polls the peers that it awaits. | Not built. It cannot tell a stalled link from a busy peer, so all members would poll during each wait. |
| The transport reads the socket's unacknowledged bytes. | Not built. Delayed ACKs take 40 ms, and the simulator would not run it. |
| The sender times its own acknowledgements. | Chosen. It costs at most one small message per link and round: messages doubled, from 3 to 6 per 100,000 positions. |

The timeout is 16 ms plus twice the link's mean delay, so an overloaded cluster does not double its traffic.
Time is counted in timer ticks, so a node that was paused does not hedge everything when it resumes.

## Gain by itself

| `sliding-step-40g`, 600 machines, with the lookahead | total | exchange | stalls over 100 ms |
| --- | --- | --- | --- |
| hedging off, acknowledgements on (one run) | 18.0 s | 4.0 s | 6 |
| hedging on (two runs) | 17.3 and 17.7 s | 2.8 s | 0 |

Wrong guess: I predicted 6 s. These machines stalled less than the earlier set, and the lookahead hides part
of a stall. On 64 machines the gain, about 0.5 s of 9, is within the noise.

The acknowledgement delay turned out to be useful twice more: it scales the failure timeout, and it identifies
a node with slow links (`stragglers-and-recovery.md`).

## Deferred acknowledgements

A frame without a timely acknowledgement is hedged. In long rounds, the markers
of all but the last members await the next frame in the other direction instead, for up to `max_acknowledgement_delay`.

## The rule in full

A frame that is not acknowledged within `min_hedge_timeout` plus twice its link's mean delay is **hedged**: sent again
through a third node, as are the link's later frames until that acknowledgement arrives. In long rounds, most frames on links in use are
acknowledged only by the next frame in the other direction, and hedged after twice `max_acknowledgement_delay`.
