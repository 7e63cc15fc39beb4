# KB1060: `verify --unpaid` missed a payment under a retry's retry

- **Found by** a model's review, as a lead, and shown by the test below.
- **Cause.** Release 0.5.0 also retried under a refused retry's id ([KB610](kb610-two-chains-of-retry-ids.md)). A statement is searched for a row's own id, its renewal and their retries, and the deeper ids form a tree of 255 branches at each level. The row was `not_paid_yet` or `not_paid_in_period`, and in `reconcile --compare` `missing`.
- **Fix.** A transfer with a derived id that matches no row may be the payment of any row with its members and amount. Such a row is `not_covered`, or has a `different` `id`. With `--config`, the lookup of its chain makes it `paid` or `not_paid`.
- **Rejected.** Searching the tree: 255 hashes for each row reach only its second level.
- **Test.** `a_row_that_was_paid_under_the_retry_of_a_retry_is_neither_unpaid_nor_missing`.
- **Cost.** An unpaid row with the amount of another payment's renewal or retry is open until it is cancelled.
