# KB86: a paused HTTP/2 reader was disconnected

Two model testers paused a stream's reader. The server sent a PING after 30 s, which a paused process cannot answer, and closed the connection 20 s later.

TCP keep-alive replaces the PING: the client's kernel answers it. It also covers HTTP/1.1, which had no probe.

Test: `a_paused_http2_reader_keeps_its_stream`, on a virtual clock; it fails without the fix. The tester's script passes.
Cost: a vanished client is noticed after 75 s instead of 50, and a hung one keeps its connection until a limit evicts it.
