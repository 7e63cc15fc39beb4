# KB470: after a halt, the proofs of expired transfers starve new ones

Found by a model tester. Partly fixed. No transfer was lost, and no answer was wrong.

Four validators, 200 banks and 100,000 bundled transfers a second with deadlines of 4 s. Two validators freeze for 10 s. Banks poll, and resend through three more clients after 2, 4 and 6 s.
Goodput did not return in the next 20 s. Without the resends and polls it returned in 2 s.

## Causes

The network attested about 80 assertions a second, and about 800 provers and every bank's expired requests waited for those in one queue.

| Cause | Evidence | Fix |
|---|---|---|
| Requests that waited for absences held the API's memory and the client's window | They took 6 to 15 s. The largest bank had 16 MB open and blocked, and answers named `max_memory_bytes` | A client has at most 16,000 such transfers waiting, and one request while half of the memory is in use. The rest is `overloaded` at once |
| A prover gave up after 4 s, and paused for 10 s | 522 failures and two coverages | It waits for 20 s, unless validators refuse its claim six times |
| Expired transfers went to validators 1.5 s after their deadline, which a halt always exceeds | From the code | They wait while an earlier deadline awaits its coverage, for at most 20 s |
| A refusal of expired transfers paused the new ones, and was retried in every slot | 8.4 million `overloaded` answers | Expired transfers have their own backoff of 1 to 4 s |
| The scan for expiring transfers read each one's bytes four times a second | 14% of all samples, on the task that also sends | It reads a copy of the key |

## Runs

The validators and the generator shared 16 cores with each other and with builds, at load averages of 40 to 130. One run each; the first four fixes were not measured apart. The halt ends at 12 s.

| Build | Load, s | Finalized a second | Transfers stop expiring from, s | p99 after that, ms |
|---|---|---|---|---|
| Before | 26 | 23,877 | Never | |
| The first four fixes | 26 | 55,918 | 20 | 2,680, then 654 |
| The same, with an audit and no violation | 32 | 63,877 | 25 | 2,689, then 3,511 |
| The same, with a drain of 1 s that left its last transfers open | 32 | 64,714 | 20 | 3,148, then 2,254 |
| All five | 32 | 52,257 | 30 | 3,337 |

A run without a loss after the halt would finalize about 70,000 a second. The last row shows no gain from the fifth fix; it ran at the highest load average, and was not repeated.

## What remains

New transfers still expire for 8 to 18 s after the halt, and the last expiry was proved 41 and 42 s after its deadline. All 16 cores were busy, about half of them in the generator, and validators read up to 250 MB a second.
Each of a bank's clients proves the same expiries, and one that gets a transfer after its deadline sends it at once. An assertion that covers several members would raise the rate of proofs, and was not tried.

## Requests that expire while they are open

A request that was sent before its deadline counted against the window until it was answered, so in the client's model a new transfer waited 10.5 s for the end of those polls.
It now moves to the window of the expired transfers at its deadline, and the new transfer takes under 1 s. Once the statement has proved all its expiries it is cancelled, which spares the validators an attestation.

Tests, which fail without the fix: `a_new_transfer_does_not_wait_for_the_proofs_of_a_window_of_expired_transfers` and `the_requests_of_transfers_whose_expiry_the_caller_has_proved_are_cancelled`.
The cost: a halted validator can get a new window of transfers for each period of validity, and refuses what exceeds its quota.
