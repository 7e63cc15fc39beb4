# KB921: a short delay beside crashes causes coin views for minutes

Found by a model tester on real processes, also with release 0.5.0. Fixed.

- **Symptom.** Two of seven validators are down, and two others are slow for 4 s. The p99 then returns to between 3 and 8 s again and again. It had not ended after two minutes. No transfer is lost.
- **Cause.** Three lists each removed up to `f` leaders: the unreachable ones (L4), the suspects (L6) and the schedule's failed ones (S6). L5 needs `f + 1` proposers in `n` blocks, and its coin views then put further live leaders on the schedule's list.
- **Fix.** Suspects and unreachable validators are at most `f` together. The schedule's list is part of the chain hash and cannot change, so exactly `f + 1` proposers can remain. L5 therefore allows `4n` blocks while only skipped leaders, at most `f`, have lost views.

| Timeouts of L5 from 20 to 60 s after the delay | Seeds 1 to 12 |
|---|---|
| Only the longer limit of L5 | 251 to 932 in each |
| Only the limit on suspects | 224 in seed 11, and otherwise 0 |
| Both | 0 |

- **Not chosen.** Subtracting the unreachable validators from L5's `f`: whoever controls the delays makes honest validators unreachable, and could then censor for ever.
- **Tests.** `a_short_delay_beside_f_crashes_causes_no_later_coin_views`, `f_failed_leaders_beside_f_crashes_cause_no_later_coin_views` and `suspects_and_unreachable_validators_are_at_most_f_together`.
- **Cost.** While honest validators are down, as many faulty leaders cost a deadline again. Byzantine leaders that control the delays (KB27) can censor for up to `4n` slots instead of `n`, but only until the schedule gives a view to an honest leader that is neither unreachable nor a suspect. That attack was not run.
- **Not covered.** Slow and flooding leaders (L4) are skipped beside that limit. Those skips end with their cause.

## On processes

Seven validators, two killed, and two others delayed by 800 ms for 4 s, on a busy machine. Before the fix, one of two runs had 108 coin slots, and a p99 of 2 to 6 s until its end after 70 s. With it, 26 runs had 11 or 12 coin slots and no timeout of L5.

**Unexplained.** The testbed counted three violations in one of those 26 runs. Only the count was kept, and the next 24 runs had none. No transfer was unfinished. Another network may have taken a killed validator's port, but that is a guess.
