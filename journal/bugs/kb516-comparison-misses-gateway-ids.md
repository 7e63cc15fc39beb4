# KB516: `reconcile --compare` called a gateway's paid row `missing`

**Found** in a model's review, and shown by a model tester. Under its UETR, a return or a dated payment was both `missing` and `extra`.

**Cause.** Rows match by id, and a gateway derives those ids from more than the UETR.

**Fix.** A transfer without a row is kept if a row has its members, amount and currency. If the debtor has a gateway, each such row that stays unmatched has a `different` `id`. A row without such a transfer is still `missing`, which is true under any id.

**Rejected.** An option like `--ledger-ids`, without which no row of such a debtor is `missing`: it hides true differences. Deriving the dated id: a return's also needs its `RtrId`.

**Test.** `a_row_that_a_gateway_may_have_paid_under_another_id_is_not_missing`.

**Cost.** At most one kept transfer for each row. Those are printed last. An unpaid row of such a debtor is `different` if an unrelated extra transfer has its creditor and amount.
