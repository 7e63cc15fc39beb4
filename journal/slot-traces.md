# Explaining slow slots

**Problem.** A halt of 12 s wrote no log line, and the stage times existed only as histograms, so nobody could tell afterwards which slot was slow and why.

| Where the traces go | Judgment |
|---|---|
| A ring in memory | A restart, the usual first reaction, loses it. Twelve hours take over 10 MB of a budget that should stay flat |
| The archive | A format change for data that is local and needs no durability |
| Only the log | It needs a line for each slot, and access to each operator's log |
| **A file of fixed-size records, by slot** | Chosen: one `pwrite` a slot on a thread of low priority, no fsync, 25 MB at most. A full queue drops traces, so a hung disk delays nothing |

A certificate's signers do not name the missing voters: it holds the first quorum, so up to `f` healthy validators are absent from each. The trace lists those that were silent or could not sign since the last fast slot.
That is this validator's view, and is a status period old at a start.

**Health checks without a certificate.** A second, plain port would have been an option that every deployment must find. The API's port now completes a handshake without a certificate, answers one request on the
handshake thread within the handshake's count and timeout, and omits the reasons. The cost: such a client reaches the HTTP parser, and a bank without a certificate gets 403 instead of a TLS alert.

**Undoing an address.** Storing the previous address would have changed the governance state's encoding. The stored slot now works as a rate limit with a burst of two, and a record must have been signed after the last change, which excludes replays.
