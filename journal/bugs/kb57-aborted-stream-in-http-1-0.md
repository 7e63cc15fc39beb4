# KB57: an aborted stream looked complete in HTTP/1.0

Two model testers found it, one with `curl --http1.0` and one behind nginx. HTTP/1.0 ends a body of unknown length by closing the connection, which an abort does too.

The three stream endpoints now answer 505 in HTTP/1.0. A first version refused every response of unknown length, and so also the large results of a submission that had been accepted; the rolling upgrade test showed that.
A single document needs no refusal, since a truncated one does not parse. Resetting the connection was rejected: a killed process or a proxy closes it normally.

Test: `http_1_0_gets_no_stream`, which fails without the fix. The tester's script passes. Cost: a proxy must use HTTP/1.1 upstream for blocks and statements.
