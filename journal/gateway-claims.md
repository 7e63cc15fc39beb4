# One payment under several ids: claims

Four bugs had one cause. A gateway derives the ledger's id from the message, and two forms of one payment can give two ids: by the spelling of a dated reference (KB639), the date of a UETR (KB506), a regenerated `RtrId` (KB507) or a missing identifier (KB508).

| Option | Verdict |
|---|---|
| Normalize the derivation | What 0.5.0 paid would be paid again. It also cannot join a UETR and a `TxId` |
| Cancel the old id, then pay the new one | A gateway of 0.5.0 would answer `RJCT DS02` to an exact resend of a paid payment |
| Look up the other ids before paying | An absence has no proof, so two forms that meet in a halt both pay. Each payment would ask `f + 1` validators. A form without a UETR cannot derive the other id |
| An index of the member's own statement in memory | Every start would decrypt days of payments, and the race remains |
| A claim, after which a later form pays under the winner's id | A body under another id than 0.5.0 derives. A correction of a rejected payment would stay rejected |
| A claim, after which a later form waits for the winner's outcome | Built. Each payment keeps the id of 0.5.0, and each step is proved |

Only the last was built and measured.

A claim needs a payload, and must cost no quota. The only marker with both is an import: it has a dated id, and the ledger ignores an entry of slot 0. So execution is unchanged, and validators of 0.5.0 serve it.
Returns that state a UETR use a permanent marker, since they are few and can follow weeks later.

A predecessor that is rejected lets the next form go on, because banks correct a payment by giving it a UETR or another date. Only another spelling of the same id shares the rejection.
A predecessor that stays open for a payment timeout, as after a crash between claim and payment, is cancelled, and the later form with it.
The first design stopped at the claim of a distinct payment. A corrected payment then had no claim, and was paid again without its UETR; so a transaction passes distinct ones until it has seen four, one of them paid.
The order of a transaction's several claims is in [KB940](bugs/kb940-claims-deadlock.md), and the aliases are in [KB943](bugs/kb943-forms-that-leave-no-trace.md).
The first build submitted each transaction's own marker. In a batch of 10,000 payments that differed only in their ids, none was paid within the timeout, and later messages were slow too. Transactions now share the one open submission of a claim.

## Cost

`measure_load` with the example pacs.008 dated today, 1,000 a second for 4 s, three alternating runs. Four validators, the gateways and the generator shared four cores of a machine under other load. The new gateway was a dev build, and 0.5.0 a release build.

| Gateway | Markers for a payment | p50, ms | p99, ms | CPU for 6,000 payments, s |
|---|---|---|---|---|
| 0.5.0, permanent ids | 0 | 168, 172, 167 | 290, 295, 288 | 1.9, 2.1, 2.2 |
| Claims, permanent ids | 1 | 431, 431, 421 | 556, 561, 546 | 2.4, 3.1, 2.9 |
| 0.5.0, dated ids | 0 | 164, 166, 164 | 287, 289, 287 | 1.9, 2.2, 2.1 |
| Claims, dated ids | up to 3 | 429, 430, 429 | 556, 558, 554 | 3.0, 3.3, 3.0 |

**A payment takes one more slot, about 260 ms here,** and more on a real network, where it is a second finalization.
With permanent ids that is the price of KB508 alone, and only a transaction with a `TxId` pays it. The measured build also claimed by the `EndToEndId` alone, which KB831 removed.
Sending claim and payment together would avoid the slot, but the form without a UETR could then come first and both would be paid.

At higher rates, with permanent ids. The middle column is the new gateway with a message that needs no claim. Each cell has the three medians in ms, then the CPU seconds of the gateway and of the validators for a run of 6 s.

| Rate | 0.5.0 | No claim | One claim |
|---|---|---|---|
| 4,000 | 192, 201, 226; 3.8 to 4.8; 3.1 to 3.4 | 192, 226, 248; 4.9 to 6.3; 2.9 to 3.3 | 480, 872, 534; 6.0 to 6.8; 5.5 to 6.0 |
| 8,000 | 218, 270, 277; 4.8 to 6.5; 4.0 to 4.6 | 280, 366, 376; 6.9 to 7.8; 4.0 to 4.2 | 3,224, 2,486, 1,645; 8.3 to 9.5; 9.3 to 10.0 |

A claim costs the validators about as much as a payment, and the four cores were saturated at 8,000 a second. The rate of 20,000 a second was not measured again.

## Winning it back

A profile of the validators at 3,000 a second with one claim showed no signature or index work at its top, but hex encoding, comparisons and allocations. Each of the several reads of a marker validated it again, by encoding it and comparing.
A read now only decodes, with `const-hex`. Release builds without LTO, three alternating runs of 6 s; validators, gateway and generator shared three cores of a machine under other load. The second build also has the hash of [KB946](bugs/kb946-resends-outlast-their-requests.md).

| Claims | Rate | Validators' CPU, s: before | After | p50, ms: before | After | Gateway's CPU, s: before | After |
|---|---|---|---|---|---|---|---|
| 0 | 1,000 | 1.36, 1.38, 1.42 | 1.54, 1.31, 1.47 | 164, 161, 157 | 168, 159, 165 | 1.5, 1.6, 1.8 | 2.0, 1.6, 1.8 |
| 1 | 1,000 | 1.69, 1.72, 1.74 | 1.64, 1.33, 1.59 | 422, 424, 424 | 418, 413, 412 | 1.5, 1.6, 1.6 | 1.8, 1.6, 1.8 |
| 0 | 4,000 | 2.10, 1.95, 1.95 | 1.75, 2.04, 1.98 | 200, 187, 187 | 169, 187, 182 | 3.5, 3.4, 2.9 | 3.4, 3.4, 3.7 |
| 1 | 4,000 | 3.80, 3.73, 3.36 | 2.19, 2.50, 2.69 | 481, 473, 489 | 435, 466, 444 | 4.2, 3.6, 3.6 | 3.5, 4.1, 4.5 |
| 3, dated | 2,000 | 4.05, 4.35, 4.21 | 2.40, 2.47, 2.17 | 459, 471, 451 | 439, 438, 426 | 3.1, 3.3, 3.4 | 3.1, 3.0, 2.7 |

So at 4,000 a second a claim adds about 28% to the validators' CPU instead of 82%. The gateway's CPU did not change beyond the spread, and its profile has no large entry for claims.

**The slot stays.** What remains of the latency is one slot interval, 250 ms. A payment is unconditional once it is signed, so the proof that no other form precedes it must come first. These remedies were worked through, and none was built.

| Remedy | Why not |
|---|---|
| Claim and payment in one request | The payment takes effect although the claim loses |
| Look up the other form's id instead | An absence has no proof, and the form without a UETR cannot derive the other id |
| A marker that says that a member's payments of a date all have UETRs, so that they need no claim | The first form without one must revoke it, but signed payments stay valid for days, and those that were paid have no claims to find |
| A payment that the ledger applies only if its claim wins | It changes execution, and needs a new protocol version |

## What remains

- A claim expires with its dated id. A form that comes over 34 hours after a re-dated UETR, or over 18 hours after another identifier, may be paid again. Permanent claims would double the ids that validators keep for ever, which dated ids exist to avoid.
- A payment that 0.5.0 made has no claim until it is resent to a new gateway.
- A model tester's finds in the first build, and one that is open, are in [KB831](bugs/kb831-claims-join-distinct-payments.md).
- A form that changes both its date and its identifiers shares no claim with the first.
