# KB115: each idle unauthenticated connection doubled the accept timeout

- **Found by** a model tester. A regression from the fix of KB70.
- **Symptom.** Of twelve idle connections, 0.2 s apart, three were closed after 10, 20 and 40 s, and nine were open after 45 s.
- **Cause.** Each expiry doubled one shared timeout, which also applied to pending handshakes.
- **Fix.** A handshake keeps the timeout with which it was accepted. Only an expiry of the current duration doubles the timeout, so concurrent connections double it once.
- **Rejected.** A cap: before authentication, an idle host cannot be distinguished from a validator whose round trip exceeds the cap, so it restores KB70.
- **Limit.** A host that keeps opening idle connections still raises the timeout, by at most the time that it has spent. The limit of `3n + 64` pending handshakes bounds their resources.
- **Test.** `idle_connections_do_not_extend_the_timeouts_of_pending_handshakes`.
- **Cost.** Handshakes that need over 10 s can take more attempts until the timeout has grown.
