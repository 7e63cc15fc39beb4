# KB637, the gateway: one in 64 references of 32 hexadecimal digits was never paid

- **Found by** model testers, with MD5 digests and Pix ids as `TxId`.
- **Cause.** Such a reference reads as a UUIDv7, and so as a dated id with an arbitrary time between 1970 and 10889.
- **Fix.** It is hashed if that time is in 2032 or later, which 0.5.0 could neither pay nor cancel. That is 99.3% of them.
- **Open: about one random reference in 9,000,** and every decimal one with enough leading zeros and those two digits. A time in the past gets `RJCT DT01`, which is true, and one before 2032 stays `PDNG`.

| Attempt | Why it fails |
|---|---|
| Hash a time in the past too | 0.5.0 has rejected such a payment for good, and the bank has paid it under a new id. A replay of the first message would pay again. Beside a gateway of 0.5.0, one message would get `ACSC` and `RJCT` |
| Hash a time that is far from the settlement date | A true UUIDv7 with an old settlement date was paid by 0.5.0, and would be paid again |

- **Tests.** `test_a_digest_that_reads_as_a_uuid_v7_is_paid`, and the expected failure `test_a_reference_that_reads_as_an_old_uuid_v7_is_paid`.
- **Cost.** No gateway of 0.5.0 may run in 2032.

**No further fix exists while 0.5.0's answers count.** For a past time, 0.5.0 answers these bytes with `RJCT`, which means that no gateway ever pays them, and it leaves no trace. A new gateway cannot tell whether that has happened, so it must not pay. For a time before 2032, 0.5.0 pays them under the dated id once that time has come, and that id cannot be cancelled earlier. So a payment under another id could be followed by a second.
