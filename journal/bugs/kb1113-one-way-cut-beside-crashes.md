# KB1113: a one-way cut beside `f` crashes halts the chain

- **Found by** a model; it was a documented limit without a test.
- **Showed as** no slot in 60 s, with one of four validators down and the messages of validator 0 to validator 1 dropped.
- **Cause.** The quorum needs every running validator, and these no longer all reach each other. The promises exclude that case, although a third validator could relay.
- **Open.** No fix was tried.
- **Test.** `progress_continues_under_a_one_way_cut_beside_f_crashes` is expected to fail.
