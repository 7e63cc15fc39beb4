# KB115: each idle unauthenticated connection doubled the accept timeout

- **Found by** a model tester. A regression from the fix of KB70.
- **Symptom.** Of twelve idle connections, 0.2 s apart, three were closed after 10, 20 and 40 s, and nine were open after 45 s.
- **Cause.** Each expiry doubled one shared timeout, which also applied to pending handshakes.
- **Fix.** A handshake keeps the timeout with which it was accepted. Only an expiry of the current duration doubles the timeout, so concurrent connections double it once.
- **Rejected.** A cap: before authentication, an idle host cannot be distinguished from a validator whose round trip exceeds the cap, so it restores KB70.
- **Second fix.** The timeout is raised, and applies, only while a link to a peer is down. A link that only the peer has lost times out here too, so any finite delay still connects.
- **Limit.** While a link is down, a host that keeps opening idle connections raises the timeout, by at most the time that it has spent. The limit of `3n + 64` pending handshakes bounds their resources.
  Until its last handshake message, the missing peer looks like that host: a stranger can send a ClientHello, the source address may be translated, and a proxy hides the round trip.
- **Also rejected.** One extended handshake at a time: the dialer's one long attempt might never get it. A timeout from this validator's own dials: some peers are only accepted.
- **No fix exists for that limit.** Suppose that a connection without input is always closed after some time T. Behind a proxy that connects at once and delays data by more than T, a peer produces the same packets, so it never connects.
  `a_peer_whose_first_byte_exceeds_the_accept_timeout_connects_at_its_next_attempt` is that history. The host gains nothing either: under a fixed timeout it holds the same `3n + 64` connections by reopening them, and it displaces only its own.
- **Tests.** `idle_connections_do_not_extend_the_timeouts_of_pending_handshakes` and `the_accept_timeout_is_not_extended_while_all_links_are_up`.
- **Cost.** Handshakes that need over 10 s can take more attempts until the timeout has grown.
- **Reviewed again** with [KB322](kb322-receive-buffers-before-authentication.md), which cuts each such connection's receive buffer from 4 MiB to 128 KiB. The argument above holds, so no further fix was tried.
- **Moved to the limits.** One more option was considered: to extend the timeout only for addresses at which a missing peer is listed or was last seen. It excludes a peer behind a translation that has never connected.
  The expected failure `the_accept_timeout_is_not_extended_while_a_link_is_down` was deleted: it and the test of the late peer send the same packets from the same address, and required opposite results. No halt follows from this limit.

That expected failure is restored.
