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
- **Cost.** While honest validators are down, as many faulty leaders cost a deadline again. Byzantine leaders that control the delays (KB27) can censor for up to `4n` slots instead of `n`, but only until the schedule gives a view to an honest leader that is neither unreachable nor a suspect.
- **Not covered.** Slow and flooding leaders (L4) are skipped beside that limit. Those skips end with their cause.

## On processes

Seven validators, two killed, and two others delayed by 800 ms for 4 s, on a busy machine. Before the fix, one of two runs had 108 coin slots, and a p99 of 2 to 6 s until its end after 70 s. With it, 26 runs had 11 or 12 coin slots and no timeout of L5.

## Three violations in one of those runs

Only their count was kept. No transfer was unfinished, and the latency was normal to the end, so the five live validators ran throughout.
After the load, `bench` restarts the two killed validators. One that then exits yields exactly three violations: `crash`, P4 for its last slot, and P4 for its failed audit.

| Runs of the same binary, each in a network namespace of its own | Violations |
|---|---|
| 96 of the scenario, with 192 restarts, on a busy machine | 0 |
| Another process listens on a killed validator's API port; 1 run | Those 3 |
| The same with its peer port; 1 run | Those 3 |

`bench` draws its ports from 10,000 to 28,000, and its reservation keeps out only networks without a base port. Others with base ports in that range ran on the machine.
So a taken port reproduces the count, and no repeat failed without it. The run's log is lost, so another cause of that exit is not excluded.

## Censorship under the longer limit

`f` censors let only their own proposals arrive in leader views, for 120 s. The figures are the most slots that they won in leader views between two honest blocks, in seeds 1 to 6.

| Validators | Honest ones unreachable | Slots | `4n` |
|---|---|---|---|
| 4 | 0 | 13, 9, 20, 13, 11, 10 | 16 |
| 4 | 1 | 8, 9, 8, 10, 8, 8 | 16 |
| 7 | 2 | 16, 16, 14, 16, 16, 18 | 28 |

Factors of 1 and 1,000 instead of 4 gave the same figures: the schedule soon gives a view to an honest leader that is not skipped. So only the unit test of `ChainQuality` reaches the limit of `4n`.
The excess over `n` is attributed to slots that were open when L5 began to apply; that was not traced. By the code, a run can also span two counts. An attack on that won at most 27 slots of 22 validators. L5's text now states both.
The tests are in the simulator's `chain_quality.rs`.
