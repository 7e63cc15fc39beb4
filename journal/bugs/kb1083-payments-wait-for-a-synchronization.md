# KB1083: a frozen validator stopped a gateway's payments for 2 s once a minute

- **Found by** a model tester, in the unreleased lookup of aliases ([KB1064](kb1064-forms-and-their-aliases.md)).
- **Cause.** Each lookup awaited the client's periodic request for later configurations, which waits for every endpoint.
- **Fix.** It awaits only the first. A gateway proves its configuration current before it signs anyway, and the absence rests on the answers of `f + 1` listed validators.
- **Test.** `a_lookup_does_not_wait_for_a_repeated_synchronization`, and the tester's script.
- **Cost.** None measured. Other lookups still wait, so a resend or a status request can take 2 s once a minute.
