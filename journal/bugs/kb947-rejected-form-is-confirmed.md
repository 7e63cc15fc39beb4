# KB947: a rejected form could get `ACSC` after its correction

- **Found by** the [model of the claims](kb940-claims-deadlock.md#the-model), once it required one final status for each form. A model tester showed it on real gateways at the same time, in 7 of 100 races, through a withdrawn claim whose id was paid later. That script passes.
- **Cause.** A form is rejected, and its correction under another id is paid. If the epochs of the claims have advanced, a resend of the first has a new sequence in which the correction precedes it, and was taken for that one's resend. Nothing was paid twice, but one message had both `RJCT` and `ACSC`.
- **Fix.** A form whose own id was rejected in an earlier slot than the payment keeps its rejection. The own id is looked up in the same request.
- **Tests.** `racing_cancellations_need_no_timeout` and `crashes_pay_nothing_twice` failed at the seeds 12 and 97.
- **Cost.** None. A validator that answers for the paid id and withholds the earlier rejection is covered only by the lookup's other validators.
