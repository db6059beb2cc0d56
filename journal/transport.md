# Transport

## Problem

On the target machines a packet costs about 0.2 ms and a byte about 7 ns of the node's only core, so
the transport must write in large pieces and add little of its own. It must also keep 47 to 62 links
per node within a 128 MiB process, and never report a disconnect without a fault, because a
disconnect restarts a search attempt.

All figures are from a 32-core virtual machine that had a load average of 30 to 160 from other work.
They rank the options; the absolute values are pessimistic. `build/transport_benchmark` repeats them.

## TLS on caller-owned buffers

Asio's `ssl::stream` makes one system call per 16 KiB record and holds four buffers of 17 KiB per
connection. It was not built. `TlsSession` uses a BIO over the caller's buffers instead, and all
connections of a node share three buffers of about 256 KiB. To price the system calls, the same code
was compiled with 16,000-byte batches and no `MSG_MORE`. Both ends ran on one core over loopback, with
1 MiB messages, alternately:

| bytes per system call | CPU ns per byte, both ends together |
| --- | --- |
| 16,000 | 2.89, 2.59, 3.10 |
| 262,144 | 2.21, 2.18, 2.76 |

That is 11 to 24% on loopback, where a packet is nearly free. At 0.2 ms per packet, 16,000-byte packets
would cost 12.5 ns per byte and full 60,000-byte packets 3.3 ns. That is a calculation, not a
measurement on the target network.

The profile of the large batches: libcrypto 40%, kernel 32%, `memmove` 15%, CRC32C 6%. Removing the
staging copy would gain under 0.1 ns per byte, against the network's 7, so it stays: it also packs
many small messages into one record.

| on one core, three runs | CPU, both ends together |
| --- | --- |
| 100-byte message and its reply, one at a time | 38 to 39 µs |
| the same, 1,000 in flight, coalesced per event-loop turn | 1.0 µs |
| handshake with the pre-shared key and X25519 | 0.3 to 0.6 ms |

The earlier estimate of 4 to 9 ms per handshake was ten times too high for this configuration.

A failure: the first version set `SSL_VERIFY_PEER` on both ends, and no handshake succeeded, because a
verifying server refuses a session without an ID context. Only the client needs the flag. A test for
each direction shows that a certificate cannot replace the key.

## One connection per pair

Two one-way connections need no tie-break, but double the handshakes and send acknowledgements in
packets of their own. With one connection, the obvious rule (close the loser) reports a disconnect at
the other end whenever two nodes start together. The loser is therefore left unanswered until its
dialer closes it, and a dial count in the hello identifies a hello that arrives after its dialer gave
up. A test runs 200 random interleavings of two starting nodes and expects no disconnect.

## Keep-alive in the kernel

An application ping wakes the process at both ends and takes a paused or starved node for dead. TCP
keep-alive with `TCP_USER_TIMEOUT` does neither, and needs no code. The timeout must exceed the idle
time by several probe intervals, or one lost probe closes the connection.

| check | result |
| --- | --- |
| idle CPU, 3 nodes | 0.08 to 0.16% of a core |
| idle CPU, 600 processes | median 0.11%, busiest 0.81% (without the kernel's time for keep-alives) |
| resident memory, 600 processes | 18 to 23 MiB each, of which about 4.5 MiB is private |
| 3 nodes healthy again after the interface was down for 8 s; for 25 s | 1.6 s; 0.5 s |

The last row is from a kernel that has `TCP_RTO_MAX_MS`. Without it, retransmissions can be up to 6 s
apart by calculation.

A wrong guess: one 10 s deadline for TCP, TLS and the hello. Starting 600 processes on eight contended
cores took 58 s and logged about 3,800 lost connections, most likely from dialers that gave up on slow
acceptors. The handshake now has 30 s of its own.
A later start of 600 processes on the same eight cores took 5.4 s and lost no connection. No handshake
reached even 10 s in that run, so it does not show what the longer timeout gains: the machine's load
and the rest of the program had changed too.

## Queueing and the window of copies

A control message waits behind at most 256 KiB of search data in the node, and the kernel keeps
about as much again unsent. The messages of one turn of the event loop leave in one system call.

A receiver's share of the window grows by one with each reply within a quarter of `silence_timeout`, and halves with each slower one. A
receiver without an unanswered part gets one even if the window is full.
