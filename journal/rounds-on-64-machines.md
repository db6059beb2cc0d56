# Rounds on 64 one-core machines

**The questions, written before the tests.** Both need separate machines: on one host, processes share idle cores and have no tunnel.

1. `sliding-step-40g` takes 50.6 s on 64 × 1, although members are busy for 22 s. Where does the rest go, and which thresholds or
   priorities shorten it?
2. Does `gatehouse-slide` (392 billion positions) complete on 8 × 8 with one machine destroyed at the widest depth?
