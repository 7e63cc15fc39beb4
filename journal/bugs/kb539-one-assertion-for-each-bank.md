# KB539: thousands of small banks queue for the proofs of their expiries

Found by calculation ([statement-expiries.md](../statement-expiries.md)). Partly fixed.

**Cause.** The network checks about 250 assertions a second, and each client needed its own, because a certificate has hashes of the other claims in its assertion.

**Fix.** A client that finds the server's 14 permits in use also joins a shared assertion of up to 1,000 claims, of which two can be open. Its claims are filled up to a power of two with at least one random claim,
and the groups are sorted by size. Each group is then a subtree whose hash confirms no guess. A random claim keeps the member, the time and the deadline of a real one, so it is true too. No message or proof changes.
By calculation, one assertion serves 500 banks with one expired transfer each, or 15 with 40.

A claim can become false while it is attested, and a member can cause that at will. So a client keeps its position in the queue for a permit, and takes whichever answer is first. A failed shared assertion leaves it as fast as before.

**Tests.** `clients_that_wait_for_a_permit_share_their_assertions`, `no_hash_in_a_certificate_follows_from_the_claims_of_other_clients`. The gain was not measured on a network.

**Cost.** 14 instead of 16 assertions of single clients are open at a time. A certificate's path shows that other clients had expiries, and roughly how many.

**What stays.** A bank at its cap, with a fast clock or with a far-dated import still lacks the proof from its statement, and uses assertions. Claims that need the history, and over 127 of one client, are not shared.
`clients_with_hundreds_of_expiries_share_an_assertion` is expected to fail. Sharing up to 255 claims would serve 20 such clients at a time instead of 14, and up to double their claims (calculated). It was not built, since only a run at scale would show which weighs more.
The test shows that cause, and not the delay of [KB470](kb470-expired-backlog-starves-new-transfers.md) itself.
