# KB940 to KB942: two forms of one payment cancelled each other

- **Found by** CI, in `test_generated.py[dated]` on a loaded machine (KB940), and by a model that read the claims for the same mistake. A model tester found KB940, as two partial returns with different identifiers in one message, and KB941 independently. No release had them.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| KB940 | A return that nobody had cancelled was `RJCT DS02` in every form | Its spellings `TX 206` and `TX  206` reached one gateway at once. Each submitted two claims in parallel, and each won one. They waited for each other until the timeout cancelled both. Any two transactions with two common claims could do that, so also the two epochs of a UETR | The sequences of claims are locks in one order. Number 0 of all is still submitted at once, but each claim is conditional on the earlier ones, and a loser withdraws the later ones before others need to wait | `test_two_spellings_that_each_win_one_claim_are_paid_once`, `test_partial_returns_with_different_identifiers_are_paid_together`, `claim_model` |
| KB941 | With permanent ids, a second return got `AB03` after 20 s instead of `AM05`, and cancelled the id of a paid one. A third was then paid beyond the limit | A return that had gained its UETR held that UETR's claim. It was recognized as a resend, so its id was never used, and its successor waited for it | Every recognized resend proves an alias, a separate marker, before its `ACSC` | `test_a_return_counts_one_that_was_recognized_as_a_resend` |
| KB942 | From the code, not seen in a run: a form could get `DS02` within its timeout, for a payment over the cap, or `AM05` although another form was paid | A waiting form cancelled its predecessor at its own deadline, which can be the earlier one. Every shared rejection was `DS02`. A rejection skipped the remaining claims | It cancels a predecessor only after seeing it open for a whole timeout. It shares `AM04`. A rejected form passes all its claims | `test_a_form_past_its_own_timeout_leaves_its_predecessor_a_whole_timeout` fails with the form's own deadline. `racing_forms_get_one_status_despite_errors_and_caps` fails with `DS02` for every shared rejection, at seed 2, and also if a rejection skips the claims |

The date, the network id and the order of a block's transfers were not the cause. Both new Python tests fail on the earlier build, the first with `DS02` as in CI.

## Options for KB940

Only the last was built.

| Option | Verdict |
|---|---|
| One claim after another | No deadlock, but a dated payment with a UETR and a `TxId` would take four slots instead of two |
| Pass a winner that is behind in another sequence | It handles two transactions, but three can wait in a ring |
| Name the earlier markers in each claim, so that others can tell that it is void | No withdrawal, but 80 more bytes in two of three claims of every dated payment |
| Four bytes of condition, and a withdrawal | No cost without a race. The forms shrank from 16 to 12 bytes to make room |

The condition is needed because two requests with one id can have different claims. Without it, one could withdraw a claim on which the other pays.

## The model

The decision is now a function of proved outcomes, without I/O. `claim_model.rs` runs it on real messages, with three gateways and any order of events, and adds failed submissions, outdated lookups, caps, cancellations and crashes.
It requires one payment, returns within their limit, no timeout without a crash, and no rejection without its cause. CI runs 3,000 seeds for each of four sets of faults; 36,000 more of each passed.
Without withdrawals it fails for many seeds of the first 3,000. It does not cover the timers of `predecessors.rs`.

- **Cost.** None for a payment without a race, and an only return takes two slots instead of up to three. A transaction that loses a claim takes a slot for each of its sequences. A rejected return, and a recognized resend with a permanent id, take a permanent id.
