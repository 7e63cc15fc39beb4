# KB800: handshakes from many addresses displaced a peer's first

**Found by** a model, in the audit of `journal/peer-inputs.md`. The API's table had a similar mistake.

**Cause.** At the limit, the connector closed a handshake of the address with the most. A peer has three, one for each lane, so it lost against any number of addresses with one each. Ties fell by the order of a hash table, not by age.

**Fix.** Up to three handshakes of an address count alike, and the oldest of the highest count is closed.

**What remains.** A flood from over `3n + 64` addresses within one handshake's duration still displaces it. Both ends dial, so it must reach both.

**Test.** `a_peer_outlasts_older_handshakes_from_many_addresses`.

**Cost.** None measured.
