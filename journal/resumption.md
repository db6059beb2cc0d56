# Repeating the frames of a failed connection

## Problem

A connection that only one end still has loses the first bytes that are written to it. The engine saw a gap in a link's sequence numbers on the next
connection, ended the attempt, and blamed a healthy peer ([the bug](bugs/half-open-links.md)). Any reset during a search had the same effect.

## Options

| option | verdict |
| --- | --- |
| Keep-alive on every connection, not only on those of grid neighbors | Chosen, but not sufficient. It ends a half-open connection within 1 s after a partition, and keeps a firewall's entry. A host that is back within 12 s, and a reset during a search, still lose frames. |
| The engine repeats frames from its hedge buffer. | Not built. That buffer holds two frame sizes, and one task's output can be larger. Holding a whole credit window would copy every frame, and take another sixteenth of the memory. |
| A ping before the first message on an idle connection | Not built. It adds a round trip to small jobs, and does nothing for a reset. |
| The transport repeats all streams. | Not built. Gathers and pings have their own retries, and rely on the report of a disconnect. Job records would be repeated to a restarted process, which their models do not cover. |
| **The transport repeats stream 6.** | Chosen. The message moves from the send queue to a list, with its reservation and without a copy. Small jobs and idle clusters send nothing on that stream, so they pay nothing. |

Everything on stream 6 tolerates a late message, or one for an earlier process: an attempt frame names its receiver's boot, and a copy's part its transfer.

## Details that the first design lacked

- A node erased its entry for a worker that left the roster. The worker then dials again and repeats frames that have arrived, and a
  duplicate ends the attempt. The entry now stays for a minute, which exceeds the timeouts of a connection and its replacement.
- After that minute the node numbers its own messages anew, while the worker remembers the old numbers. A new entry therefore starts at the process's
  total count of messages. `spec/resumption.pml` has a counterexample without that rule.
- One timer for all owed acknowledgements would send one on every busy link at each tick. It skips those that were not yet owed at the previous tick.

## Cost

An acknowledgement is 32 bytes in a write that happens anyway. One travels alone per 256 KiB without an answer, and once when a link turns idle.
Keep-alive takes two packets per idle connection every 12 s. Neither has been measured on separate machines. [A count of packets](packets.md) later raised the 256 KiB to 1 MiB.

The simulator's network still loses the messages of a failed connection, which remains possible when the second dial fails.
