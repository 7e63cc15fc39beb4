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
A predecessor that stays open, as after a crash between claim and payment, is cancelled at the later form's timeout, and that form with it.
The first design stopped at the claim of a distinct payment. A corrected payment then had no claim, and was paid again without its UETR; so a transaction passes up to three.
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

## What remains

- A claim expires with its dated id. A form that comes over 34 hours after a re-dated UETR, or over 18 hours after another identifier, may be paid again. Permanent claims would double the ids that validators keep for ever, which dated ids exist to avoid.
- A payment that 0.5.0 made has no claim until it is resent to a new gateway.
- A model tester's finds in the first build, and one that is open, are in [KB831](bugs/kb831-claims-join-distinct-payments.md).
- A form that changes both its date and its identifiers shares no claim with the first.
