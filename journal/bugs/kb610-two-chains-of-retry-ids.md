# KB610: a refused renewal had two chains of retry ids

Found by a model tester. A dated id D expired, and its renewal R was refused. A retry under R paid it, and a retry under D paid it again. A cancellation under either id could also succeed beside a payment under the other.

**Cause.** Retry ids derive from the id that the caller names. The same held for a refused retry's id, which `other_use` shows, so a payment's ids formed a tree.

| Option | Why not |
|---|---|
| Derive a refused renewal's retries from R on every path | A call under R cannot find what 0.5.0 has paid under D, because R is a hash |
| Only refuse calls under R | A call under D would pay beside a retry that 0.5.0 has sent under R, or sends later |
| Close R's retries with a cancel marker | 0.5.0 would answer `cancelled` under R for a payment that D's retry then pays |

**Fix.** `payments/chain.rs` is the one place that knows a payment's ids. No derivation changed.

- A call under a refused derived id sends nothing and is `indeterminate`, unless it finds a payment.
- A call under the first id also reads the *branch* of each refused derived id. Before it retries or cancels, it closes each branch with a batch marker of 0 rows, which 0.5.0 reports as `conflict`. The marker names the first id, so a later call under R prints it.
- A branch that 0.5.0 cancelled turns the next retry into a cancellation, since that bank may have paid in another way.
- After 255 refused retries, a cancellation uses the number 0. Before, such a row could never be `cancelled`.

**A signed renewal** that was submitted again answered `LimitExceeded` after 0.5.0 had paid it under D, since nothing leads from R to D. The client now looks up a signed derived id before it sends it. Only a refusal that follows that lookup is final, and an earlier one is `Indeterminate`. See `a_signed_renewal_reports_a_retry_of_release_0_5_0` and `only_the_first_submission_of_a_refused_signed_renewal_is_final`. It costs one lookup for the renewals that are submitted within 2 ms.
For `reconcile --compare`, see [KB1060](kb1060-retry-of-a-retry-is-unpaid.md).

**Tests.** `chains.rs`, and the model in `chain_model.rs`. The model passed 100,000 new cases (seeds 1000 to 1499), and 100,000 more after the fix for signed renewals (`CHAIN_MODEL_SEEDS=2000..2500`, in four processes of 2 minutes each). It failed with each of twelve fixes disabled in turn. The tester's script passes. With the real 0.5.0 binary, a file that it had renewed, retried and cancelled under both ids was finished with each row paid once, and its later retry under R was a `conflict`.

**Cost.** One permanent id of the quota and one slot's wait for each refused derived id that is retried or cancelled, and one more lookup for each.
