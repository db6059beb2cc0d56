# Packets and windows

**Problem.** On one-core machines, every TCP segment crosses a tunnel process on the member's own core, with an MTU of 60,000 bytes. A member sent three
packets per message. A capture on such a machine showed round trips of 7 to 17 ms (1.4 at least), and a first window of 62 KB: one segment.
A frame of 260 KB therefore took several round trips until its link's window had grown.

**Method.** 36 nodes ran `sliding-step-2g` on four cores, each in its own network namespace behind a TUN relay with that MTU, which counted the packets.
Its wide rounds took 100 to 200 ms. Counts are per member, and repeat within 4%. Times varied by 50% with the machine's other load, so none is given.

| packets sent | before | after |
| --- | --: | --: |
| With frames | 1,520 | 1,510 |
| The engine's lone acknowledgements | 790 | 770 |
| Pings and their answers | 230 | 190 |
| TCP's pure acknowledgements | 1,550 | 1,130 |
| All | 4,090 | 3,600 |

| option | effect by itself | verdict |
| --- | --- | --- |
| A first window of 1 MiB, through `SO_RCVLOWAT` | The same packets. Without it, several busy links still had a window of about 120 KB after 8 s. | Chosen |
| The same through `SO_RCVBUF` | The same | It ends the buffer's automatic growth, and most systems cap it at 208 KiB. |
| `TCP_QUICKACK` off after each read | 1,490 pure acknowledgements instead of 1,630 | Too late: the read itself sends one. |
| The same before each read; before each write; both | 1,210; 1,190; 1,130 instead of 1,540 | Both chosen |
| Also on all sockets every 10 ms | 7% fewer than with both | Not worth a timer |
| The transport's own acknowledgement after 4 MB instead of 256 KiB | With 4 nodes and frames of 512 KiB, 34 instead of 340 of 7,800 packets | 1 MiB chosen: above a frame, so the engine's reply carries it |
| Reno instead of BBR | The same packets. The capture's busy link was paced at 538 MB/s. | The system's choice stays. |

TCP delays an acknowledgement by at most 40 ms, so a lone small message in a long round still costs two packets. Only fewer messages, or UDP, avoid that.
Keep-alive took 3 or 4 packets per member and job.

**Cost.** Two more system calls per message. A proxy between nodes that leaves Nagle's algorithm on now delays more of them by 40 ms.
The proxy of `tcp_network_test.cc` was one, and now sets `TCP_NODELAY`.

## What remains

With 36 nodes the event thread takes 21% of a member's CPU time, and no function has much of it. TLS takes 4.6%, of which AES is a quarter, the reads and writes 2.2%, and
`epoll` 2.1%. The transport's copies take under 1%, so they stay. The memory monitor's parsing of `/proc/self/status` took up to 1%; it now reads `statm`.
