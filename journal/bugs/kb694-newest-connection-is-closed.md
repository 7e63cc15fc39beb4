# KB694: at the limits of connections and handshakes, the newest was closed

Found by a model tester. With 2,560 idle banks connected, 6,992 submissions of 40 others lost their connection in 20 s, and one idle connection was closed.

**Cause.** The table chose a client by its number of connections alone. With one each, it took the last in the hash table's order, which is where newcomers landed after some evictions.

**Fix.** It chooses among the connections of all clients with the highest number: an idle one first, then one of the new connection's own client, then the one with the oldest write. Handshakes use the same table.

**Test.** `among_clients_with_one_connection_each_the_longest_idle_is_replaced`. **Cost.** At the limit, an accept reads the state of up to 2,560 connections.
