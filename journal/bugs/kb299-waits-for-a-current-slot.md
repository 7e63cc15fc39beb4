# KB299: new waits for a current slot

**Found by** a model tester, as regressions of KB236 and KB91. The answers are right.
In a halt of protocol version 1, `transfer submit` of a paid row and `statement` took 60 s instead of 0.1 s. With one of two validators paused and the bank's clock 20 s ahead, a submission took 25 s instead of 7 s.

## A paid file in a halt

**Cause.** `select_payable_rows` confirms the protocol version before its checks, which need the proof of a switch.

**Fix.** It looks the rows up during that wait, and stops waiting if all are finalized. Such a run can send nothing.
Confirming after the checks was rejected: they would clear rows without the proof of the switch.

**Test.** `only_a_file_with_an_unpaid_row_waits_in_a_halt_of_version_1`.

**Cost.** Under version 1, up to one more lookup for each row. A file with a row that was paid under another date still waits.

## What remains

Each wait ends in one of two runs that give the client the same messages until then.

| Wait | The other run | Ending it early would | Expected to fail |
|---|---|---|---|
| `statement` in a halt of version 1. It fails either way, since that version has no statements | The listed validators lag, and the network has switched | Refuse a statement that exists, and name a false protocol version (KB234) | `a_statement_names_protocol_version_1_in_a_halt` |
| A lookup with at most `f` answers and a hung validator, while the bank's clock is 20 s ahead | The clock is right, the validator that answers follows the chain 20 s late, and the other is slow | Report a paid transfer as `unknown` (KB91) | `a_lookup_with_a_clock_that_is_ahead_does_not_wait_for_a_hung_validator` |

A validator's own clock would distinguish the second pair, but no proof covers it, and all of `f` validators may lie. With `2f + 1` listed validators, `f + 1` answer and nothing waits.

## Protocol version 4

The wait for a slot of version 1 is deleted with that version, and its expected failure with it. The lookup's wait for a clock's lead remains.

## The fix of that wait, and of KB91's limit

The argument above asked for a proof, but the proof protected nothing: a faulty validator could prove a current slot and still answer `unknown`. Only honest laggards were excluded, and those know that they lag.

A lookup now waits for validators that timed out until one that has answered states that it is at the tip, and has answered again. Its status, in release 0.4.0 too, has all that this needs: `network_slot` is at most two slots ahead,
and it either finalized a block in the last second or hears `f` others. The rest are then no quorum, so a halt ends the wait at once, which was the objection to waiting after `f + 1` answers.
About a deadline that has passed, `f + 1` must state it, because a current validator has a proof to show.

**Cost.** If every validator that answers is cut off from all but `f - 1` others, and another hangs, the lookup takes `read_timeout`. That is the case in which the slow one may know more.

**Tests.** The two expected failures pass unchanged. The mock validators now report their health.
