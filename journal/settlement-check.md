# A model tester's check of the gateway, settlement, observers and hardware keys

The tester wrote none of this code, and started from the manual. All networks had four validators on four cores of a busy machine, so no time here is a benchmark.
With a built binary, the six commands of "A first payment" and the start of the devnet took about 2 s. Both that section and "An officer's day" worked as written.

## Gateways under faults

Two members had two gateways each, with payment timeouts of 1 to 20 s, different validators and, for two of them, an observer. One member used dated ids from the day of the run.
24 threads sent each payment or batch two to four times at once: unchanged, with another header and order, with another amount, with too many decimals, a wrong count or an unknown BIC, as a cancellation, or as a pacs.028.
Some were returns. Both encryption keys changed during the run, and an agent closed and settled cycles. Gateways and the observer were killed and paused, as were one, two or (killed only) all four validators.

Each variant of each payment has its own amount, so the check finds a second payment under any id. It compares every answer, both incoming feeds, camt.054 and camt.053 with `delmora blocks`.

| Build | Seed, seconds | Payments | Answers | Violations |
|---|---|---|---|---|
| First version | 1, 100 | 14,296 | 63,383 | 0 |
| First version | 2, 120, with a cap that gave 9,444 `AM04` | 15,266 | 68,131 | 0 |
| First version, one gateway without `dated_ids_from` | 4, 8 | 1,903 | 8,836 | 509 paid twice, and their statuses |
| With the date marker | 1, 100 | 14,365 | 63,494 | 0 |
| With the date marker, one gateway without `dated_ids_from` | 5, 8 | 1,956 | 6,033 | None paid twice; that gateway answers 503, as designed |
| After the last fix | 1, 100 | 13,930 | 61,683 | 0 |
| After the last fix | 2, 120, with that cap | 14,453 | 64,363 | 0 |

## Wrong answers without a fault

Each came from a pair of requests that should agree.

| Finding | Result |
|---|---|
| A pacs.028 about a rejected twin, or about a second partial return, got `ACSC` | Fixed: stated identifiers, amount, date, agents and accounts are compared. Names are not |
| `0001` and `1` are one id, so a pacs.028 of the unsent one got `ACSC`. Two JSON ids with different control characters both got `ACSC` for one payment | Fixed. The second reference is still `AM05` |
| With dated ids, a payment without a date was paid again by a resend with one. A malformed date gave `RJCT` for a paid UETR | Fixed: status 400 |
| Two gateways with different `dated_ids_from` paid twice | Fixed: a marker for each date |
| A return that was rejected once could never be made | Fixed: `RtrId` is part of its id |
| After `AM04` and `transfer submit --retry-refused`, a resend said `AM04`, a pacs.028 `ACSC` and a cancellation `AM05` | Fixed: `AM05`, `PDNG` and `AM05` |
| A paid transaction got `RJCT` if the header named its creditor by another id or had another date, or if the tag of an id was misspelt | Fixed: `ACSC`, or status 400. A UETR in capitals is still `AM05`, and a return with an empty `RtrId` `FF01` |
| `transfer cancel --id UETR` says `cancelled` for a payment that is paid under a dated id | Open, and stated in the manual: the commands need the ledger's id |
| The date marker had the id of the first marker of `--batch-id DATE`, so such a file stopped all gateways of its member for that date | Fixed |
| A gateway that contradicts the marker answered a pacs.028 of a paid payment with `RJCT DT01` | Fixed: `PDNG`, and `/readyz` fails |

## Messages

Five FedNow and Fedwire payments and a pacs.028 were sent plain, with a byte order mark and CRLF, with prefixes, in both byte orders of UTF-16 and in an envelope. Each creditor's document had every value, and passed `xmllint`, as did all pacs.002 and camt messages that were checked.
For 1,200 random mutations, `gateway check` and `xmllint` disagreed twice, on white space around a date, which XML Schema allows.
Truncated, doubled, deep, wide and mis-encoded input got status 400 within 0.4 s. Seven million elements raised the gateway's peak memory to 270 MB.

## An officer's day

For 100 s, 20 banks offered 2,500 transfers a second. The agent sent 52 records while validators were killed or paused 11 times, three times all four, and one of three observers each time.

- An independent model of the caps reproduced all 72,011 payments and 178,811 refusals.
- For 19 cycles, its sums equalled `positions` from validators and from an observer that began with an empty disk, and `reconcile` online, from an export and from two data directories: 114 tables.
- `checker/` passed. Its first `verify` was `incomplete`, because the tester passed `--no-quorum` for periods in which no validator ran and so none could answer `pending`. The same record passes without them.
- A member's certificate got 403 for every request about another member or the whole state, from a validator and from an observer alike.
- `verify` refused 65 changed digits of a positions file. It accepts another `cycle` that the proof covers, and prints that cycle's true rows.
- Interrupted runs of `reconcile` resumed to the same totals, from validators, an export and a directory.

A second run after the last fix, of 80 s with another seed, also agreed: 53,856 payments, 146,732 refusals, 15 cycles and 90 tables. `checker/` passed, with `--no-quorum` for the two periods in which two validators ran.

`verify` and `reconcile` refused a saved JSON Lines file that an editor had given a byte order mark, and for all but receipts wrongly called it CSV. The line reader now skips the mark. CRLF is accepted.
`delmora load` counts `limit_exceeded` as unfinished, so its latency is infinite on a network whose caps bind.

Observers behind a proxy that flipped bits or stalled, and with a source of another network, stored only the true chain, also from an empty disk and after kills during state sync.
A gateway's feed left a stalled observer after 3 s.

## Hardware keys

With SoftHSM2, a member's and the agent's keys worked in the commands and the gateway: 10,000 transactions in 0.9 s, and a file of 50,000 rows in 1.0 s. Each wrong option or file got an error that names it.

- A PIN file with a byte order mark counted as a wrong PIN. It is now ignored.
- After the token's files were moved away and back, the gateway stayed at `PDNG` and `/readyz` at 503 until a restart. SoftHSM2 does not find that token again in a running process.
  Finalizing the module would end the sessions of the process's other keys, so the manual says to restart.

## Packages

`scripts/build-packages.sh` built both packages, at optimization level 1 and without LTO to save time. Unpacked, each ran two validators of one network, the image's with its own libraries, and each paid a transfer.
Not tried: `dpkg --install`, systemd and a container runtime.
