# A flood from a peer's address displaced its handshake

**Found by** a model that read 0.4.0.

**Symptom.** About 70 idle connections from a peer's own address, within one round trip, closed that peer's handshake.

**Cause.** A node closed the oldest unidentified connection of the address with the most, whatever it had sent.

**Fix.** The first TLS message already proves the secret. Connections that have sent it close last. A peer that sends
nothing between its TCP handshake and 64 further connections is still closed, and dials again.

**Cost.** None.

**Test.** `TcpNetworkTest.FloodFromTheSameAddressDoesNotEvictAHandshakeWithTheSecret`.
