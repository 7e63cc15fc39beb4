# The ISO 20022 gateway

A bank's payment hub could not connect: a pacs.008 was refused, and a transfer had no place for names or agents. The gateway had to add that without state,
so that two can run side by side and either can be killed.

## Statuses without state

The id follows from the message, and a final status needs a proof of what used that id. Three cases needed more than that.

| Case | Naive answer | What is built |
|---|---|---|
| A hub resends a transaction with a new `MsgId` and `CreDtTm`, or in another batch. The creditor must get those values, so the body differs | `conflict`, so `RJCT AM05` for a paid payment. The hub would refund its customer | The gateway decrypts the paid body and compares the transaction's values. This also covers a BIC that has moved and a key that has changed. If it cannot decrypt, the status is `PDNG` |
| The message is invalid here, and another gateway has signed a valid form | `RJCT` | Cancel first; if the id was paid, compare as above |
| A pacs.028 about a rejected second use of a paid UETR | `ACSC`, which the first version gave | `PDNG` if a stated value differs from the paid one. A mistyped request must not reject a paid payment, and a resend gives the exact answer |
| A misspelt `UETR` tag, or with dated ids an invalid date | The first version cancelled the fallback id and said `RJCT`, while the real id could be paid | Status 400, and nothing is cancelled |
| `limit_exceeded`, after which `--retry-refused` has paid | `AM04` | A lookup follows the retries, and gives `AM05`. Cancelling the next retry would use permanent quota for each refusal |

A model tester found the last three, and that a resend was `AM05` if its header named the creditor by another id, or had another date.
It also paid one message twice through gateways with different `dated_ids_from`, which the design leaves to the bank. Now the first payment of a date writes a marker with that date's kind of ids, and a gateway that disagrees refuses.
That costs one permanent id a date, and one more round trip or slot for each process's first payment of a date. A governed setting would have needed 67 approvals for a bank's own choice.
The marker first had the id of a named file's, so `--batch-id 2027-01-10` blocked that date; it now has its own domain. A pacs.028 and `/readyz` read it too.
A message without a date counts as today's.

### Cancelling by a UETR

`transfer cancel --id UETR` used the permanent id of that UETR, and printed `cancelled` for a payment that a gateway had paid under a dated id or a return's id. `status --date` advised renewing it.

| Option | Result |
|---|---|
| Derive the dated id from `--date` and that date's marker | A return, or a payment that is named by its `EndToEndId`, still has another id. Only the whole message determines the id |
| A marker that says that a member uses dated ids | Its absence has no proof, and a gateway can write it just after the cancellation |
| The gateway looks up the permanent id before each dated payment | A lookup for each payment, and the same race |
| The client refuses to cancel an unused id of a member with a directory entry, unless the caller states that it is the signed id | Chosen. No gateway pays without that entry, and a configuration proves it. The rule is in the Rust client, so the commands and Python share it |

A used id is still reported with its receipt. Lookups keep their statuses, since programs of 0.4.0 renew on `expired`; the commands replace the reason of `cancelled`, `expired` and `unknown` by what the answer covers.
The cost is `--ledger-ids` for a bank that has a gateway and also cancels its own files without `--batch-id`, and one request for configurations before a cancellation.
A program's own `make_dated_id` leaves no trace in the configuration, so every `cancelled` of an `--id` names the id that it proves.

Smaller decisions:

- A pacs.028 cancels nothing, although SEPA's rejects an unknown payment. It can name a payment by another identifier than its id, and a cancellation of that other id would prove nothing. `POST /cancellations` takes the original message instead.
- A return's reference has the prefix `pacs.004:`. In a chain A, B, C, the bank B forwards a UETR and later returns it, and both are B's ids. At first the id was the UETR alone, so that a regenerated `RtrId` could not pay twice. But a return that was rejected once, even by a timeout, could then never be made. It is now both.
- A JSON payment first named its debtor by the member's first BIC. A change of the directory would then have made a resend `AM05`. It now uses `DLMR:` and the member's number.
- A past settlement date is accepted. The deadline is that of the date if it leaves two payment timeouts, and otherwise that of the present; the ledger's fingerprint ignores it.

## The directory

| Option | Verdict |
|---|---|
| State outside the configuration, like quotas | A member has no proof of it, so one validator could redirect a BIC |
| A marker that each member signs | Members cannot read each other's markers, and nothing keeps BICs unique |
| A field of `MemberInfo` | Chosen. Configuration proofs, their storage and the clients' cache exist. The suspension byte has a second bit, so members without an entry keep their bytes and hashes |

Transfers were revalidated when their debtor's `MemberInfo` changed, so a new BIC would have dropped the pending ones. That check now compares only the key and the suspension.

Keys are only appended, each with a time two windows after its block, and `CreDtTm` selects one. The settlement date was the first idea, but a stolen key would have stayed in use for up to two days.

## Encryption: not HPKE

The design suggested HPKE. It is randomized and has one recipient, whereas a resend needs equal bytes and the debtor must read its own payments. Deriving the ephemeral key from the message leaves the RFC,
puts 32 more bytes in each body, and needs X25519 operations for each transfer. It was not built.

The two members' static X25519 keys, HKDF and AES-256-GCM-SIV give the same with 16 bytes and one cached key for each pair. That is the shape of NaCl's box, with a cipher that is safe under a repeated nonce.
The primitives are those of curve25519-dalek and aws-lc, which were dependencies already. There is no forward secrecy, which a feed that can be reread excludes anyway. The length of the details is visible.

## Validation and size

The creditor's document is valid only if the debtor's was, so the gateway needs the whole schemas. Typed crates have one module for each version, and give neither the paths nor a compact form.
`grammar.txt` holds 292 types for 21 definitions in 35 kB, generated from pyiso20022.

- It equals ISO's five pacs XSDs that were at hand, after one correction: the classes do not show that `MandateRelatedData*Choice` may be empty. The other 16 definitions are not compared. The package lacks pacs.004.001.12.
- On 2,500 random mutations of seven samples, libxml2 and the gateway agreed on 2,497. The gateway refused the other three: 13 decimals of a second, the amount `-0`, and mixed content in `SplmtryData`.
- 143,000 runs of the fuzz target found nothing.

`remittance` must be UTF-8, so base64 costs a third. The grammar supplies all names, and values take 4 or 6 bits a character. General compression was not tried: its output can change with the library's version.
Bytes of a singly signed transfer, against the target of 650:

| Sample | XML | References to equal values | Also common prefixes and 11 common codes |
|---|---|---|---|
| FedNow pacs.008 | 8,077 | 468 | 435 |
| Fedwire pacs.008 | 3,189 | 575 | 523 |
| The same with an ultimate creditor | 3,510 | 651 | 588 |
| Fedwire pacs.004 | 3,485 | 698 | 630 |

## Speed

These runs precede the [claims](gateway-claims.md), which add a slot to a payment with a `TxId`.

`measure_load` at 20,000 a second for 8 s, with the Fedwire pacs.008. The gateway had four cores, the generator four, and four validators eight, on a machine with other work.

| Build | CPU for a message, µs | p99 through the gateway, ms | p99 of the client alone | Peak memory, MB |
|---|---|---|---|---|
| First version, incremental build without LTO | 142, 155 | 557, 773 | 337, 323 | 401 |
| An open payment keeps its bytes instead of its tree, the report is prepared early, short strings are inline, and there is no second task. These were not measured apart | 136, 142 | 447, 419 | | 146 |
| The client has its own runtime | 135, 138 | 427, 403 | 329 | 133 |
| Release build with LTO, and a test of the first byte in the prefix search | 83, 93, 83 | 342, 347, 337 | 308, 301, 295 | 148 |

The gain of the separate runtime is within the spread of these runs. The rate is met on 1.7 cores. **The target of 10 ms added to the p99 is missed at that rate: it is 34 to 46 ms.** At 2,000 a second it is 5 to 6 ms.

The median rises by about 30 ms too, and both shrink with the rate. The likely cause is that a block resolves 5,000 requests at one instant, and each answer then needs a task, an HTTP/2 stream and a write, in the gateway and again in the generator.
10 ms on four cores would leave 8 µs for all of that. The two processes' shares were not measured apart. Messages with many transactions share that cost; they were not measured.

## The feed

Validators serve a statement by slot, and a consumer has only a number. A binary search over proved heads finds the slot, once after a start, and a cache of slots serves the next pages.
No stream stays open between requests, because an unread one would hold flow-control credit on the connection that also carries submissions.

The first version read a backlog at 2,000 payments a second. An old part has at least 64 slots, which was more than the cache of 64 MB, so each part evicted its own start and every page fetched it again.
The cache now has 256 MB and keeps a part's start, and pages are decrypted on all cores. For 60,000 payments on two cores: 22.9, 25.3 and 22.5 s before; 2.6, 2.4 and 2.4 s after. The two changes were not measured apart.
