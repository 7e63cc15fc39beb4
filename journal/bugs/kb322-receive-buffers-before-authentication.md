# KB322: unauthenticated peer connections had a link's receive buffer

- **Found by** a model, as a lead of [KB272](kb272-kernel-receive-buffers.md), and reproduced on real processes.
- **Symptom.** While a validator was paused, 70 accepted connections without a key queued 291 MB in its kernel, also under 0.3.1. With 100 validators, 364 may be pending: 1.5 GB (calculated).
  A validator that reads closes such a connection after at most 8 KiB. When a socket filter dropped a connection's first segment, Linux's sender queued only 34 kB behind it. Senders that ignore congestion control were not measured.
- **Cause.** The buffer grew to 4 MiB before the TLS handshake.
- **Fix.** It is locked at its default size until the peer is authenticated. The same connections queued 9 MB.
- **Limit.** Connections in the listen backlog, up to 4,096, have the default buffer too.
- **Tests.** `the_receive_buffer_grows_only_after_authentication`. `the_receive_buffer_of_a_link_is_not_autotuned` checks the lock in both phases.
- **Cost.** Two more system calls for each link.
