# KB194: a joiner of a genesis of one got no advice to list `bootstrap_peers`

- **Found by** a model tester, as a lead.
- **Cause.** `/readyz` omitted the advice for every set of one, because its own validator has no peer to miss.
- **Fix.** It is omitted only if that validator responds.
- **Test.** `a_joiner_that_cannot_reach_a_set_of_one_asks_for_bootstrap_peers`.
- **Cost.** None.
