# KB118: a paid or pending row with a reused id was `paid_before_date`

- **Found by** a model tester.
- **Symptom.** An id was sent again with `--reuse-ids`. If the listed validators lagged, or the one that held the row was stopped, `status` exited with 1 and advised a new id, which pays twice. A blocked file's `not_sent` rows exited with 1 too, although they could be pending.
- **Cause.** The verdict took unproved `unknown` statuses for a proof that a body never takes effect.
- **Fix.** In both clients only an absence certificate, a skip or an excluding receipt counts. Otherwise the row is `indeterminate`, and its reason names the other date. `not_sent` always exits with 3.
- **Rejected.** A larger date record: another machine lacks it. Trusting `unknown` after the deadline: a validator that lags still answers it.
- **Tests.** The cases "without a proof of absence" in `crates/client/tests/verdict_cases.json`, and `crates/banking/tests/banking/repeats.rs`.
- **Cost.** A paid file with a new date is still stopped, but usually exits with 3 instead of 1 until the new deadline has an absence certificate.
