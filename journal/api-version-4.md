# The API and the data path in protocol version 4

## Absences

**Problem.** The API promises an absence that peers must attest, so both need one rule. It is `AbsenceRules` in `types`.

| Question | Options | Choice |
|---|---|---|
| When does an attempt end? | Its deadline; the earlier of that and its range's end; the same, but never before the switch | The last. Version 3 could pay a UUIDv7 after its range, and one history query covers the window before the end, so the end must not precede the last block of version 3. Such an attempt stays `pending` for one window of slots after the switch |
| Does a permanent id need the history? | Always; only if the attempt was valid before the switch | The second. Otherwise validators that synced by state could not attest an old attempt, and a quorum cannot spare them |
| Does a dated id with an open range? | The index would do | It is queried anyway, from the live tables. The index can drop the entry between the reads of the state and of the index |
| Which quorum (T1)? | That of any set with `f + 1` current signers; that of the latest known set | The second. Three signers of an ended set of four are `f + 1` of a set of seven. Fewer valid signatures are `NoQuorum`, not an invalid proof: release 0.4.0 gathers `f + 1` |

With a quorum, one peer that is a slot behind made a request time out when `f` were down. So a peer holds an assertion for up to 5 s until its chain passes the end.

## Refusals

`over_quota` and `unmigrated` end a submission without using the id. Treating them as decisive would make the pool suppress the resubmission, and treating them like `early` would make
the origin seal the body until its deadline. So the origin drops the body, and the pool records nothing. The bytes count as wasted (D11), or a faulty origin could fill blocks with them.

Admission refuses before the signature check, and then reads the index, so a used id still gets its receipt. An import beyond the allowance is refused only by a block.
A `migrated` marker whose id another body has used goes through a block although the index answers it, because that block ends the migration.

## Markers around the switch

- Verification treated two configurations with equal members as one. A voter one slot before the switch would have found an honest origin's marker invalid, and banned it.
- Release 0.4.0 cannot decode a marker, and bans whoever sends one. A faulty origin could thus have had honest relays banned. The ingress drops such batches until version 4 is scheduled.

## Version 3

Its answers must satisfy clients of release 0.4.0. The server used the client's verdict to decide which proofs to attach, and a change of that verdict silently removed proofs. It now has its own predicate.

## Finality metric

**Problem.** With two of four validators frozen for 3.5 s in every 4 s, on release 0.4.0:

| Client | Latency that it saw | `delmora_api_finality_seconds` |
|---|---|---|
| `delmora load`, whose requests wait for the answer | p99 3.5 s | 88 of 328 samples above 2.5 s: not reproduced |
| Python, which polls with `timeout_ms=1000` | 3.2 to 3.7 s | No sample above 1.2 s |

The histogram timed requests. It now times transfers from their first admission, once each. The cost: in a halt it has no sample until the halt ends, which `DelmoraHalted` covers.
A slot's latency ran from its start, which a halt moves. It is now the longer of that and the wait of the oldest local transfer in its block.

## Usage

The rate is counted in hourly buckets of block time, for a day, in memory. Deriving it from the chain's counts would not work in version 3, where operators need it before the switch.
The metrics list ten members, and the remaining time only after an hour, since one file after a restart would look like a lasting rate.

## An absence beside a later use

Validators first refused every absence beside any use of its id. A model's check under faults found the cost: a renewal that took effect while its expired attempt was being attested failed the whole assertion,
so that request and the others of its batch waited 5 s and got `overloaded`, in 6 of 6 runs. The claim of an attempt stays true after a later use, so it is attested again, as in version 3. That of a whole id is not.
