# KB4: the libraries pay an id again under a new date

A model tester submitted one id with two dates, over a window apart, through each library's plain submission. Both were paid. **This is open.**

The ledger remembers an id for one window, and a plain submission signs the deadline that it is given. Three fixes were considered:

| Option | Result |
|---|---|
| Search before each submission | Three history queries for each transfer at every validator, unless the bank lists `f + 1`. KB3 has the measured cost. Beyond the horizon it still pays |
| Search only for ids that are not UUIDv7 | Those are the banks' references, so the same cost |
| Remember ids in the client | It grows without bound, and fails on another machine |

Within the window, the second date is now a `Duplicate` instead of a false confirmation (KB40). The default id, a UUIDv7 without an expiry, has only one deadline. `check_transfers` and `renew_transfers` make the search.

`a_plain_submission_under_a_new_date_does_not_pay_an_id_again` shows the bug, and is expected to fail. The tester's script still shows it.

**Why it stays open.** A plain submission receives only signed bytes. The bytes of a mistaken new date equal those of a recurring payment under one reference, which the protocol defines as a new payment, and which `--reuse-ids` sends through this same call.
Whatever the search finds, refusing one refuses the other. So a fix is possible only by withdrawing that rule, which breaks programs that rely on it, and then only up to the horizon (KB5).
The commands' record of sent ids (KB5) cannot serve either: it would refuse the same recurring payments, and a library client need not have a directory.
