# KB932: a distant observer fell behind in spite of its six connections

- **Found by** a model, while measuring [KB544](kb544-observer-and-its-source.md). In 2 of 23 runs the lag grew to 14 s in 20 s. In one of them, tests used the same cores and the chain stalled too.
- **Cause,** inferred. The lag fell by six blocks about every 4 s, as if one connection carried 4 MB/s and held up the others. Seventeen further runs, which would have recorded the sockets' state, did not repeat it.
- **Fix.** A connection whose download is three times slower than the last ones of four others is replaced. That clears all rates, so a validator that slows down gets one new connection.
- **Test.** `a_connection_is_replaced_only_if_it_is_slower_than_the_others`. Whether this removes the observed lag is not confirmed.
