# KB646: valid messages within the stated limits were refused

Found by a model tester. Partly fixed.

**Fixed.** A batch of 20 MB exceeded an unstated limit of 1,000,000 elements and attributes. It is now 2,000,000, which is one for each 16 bytes of the largest message, and the manual states it. The tester's batches have one for each 19 bytes. The tree takes less memory than before, since its vectors are shrunk. Test: `a_full_batch_with_structured_remittance_is_read`.

**Open.** 1,120 Chinese characters exceed the 3,050 bytes that a transfer's `remittance` leaves. The promised 3,500 characters cannot fit: with 20,000 possible characters they take over 6,000 bytes, and the ledger allows 4,096. A two-byte form would hold about 1,400, but release 0.5.0 could not read it, and its creditors would get the money without the account. The same holds for using the transfer's account fields. It needs a second format that members announce in the directory. Expected failure: `a_transaction_holds_1_120_chinese_characters`.

**Why no form that 0.5.0 reads can hold them.** Its decoder fixes the cost of such a character at three bytes, and reads only `remittance`. Any denser form, or a second transfer with the rest, reaches a creditor of 0.5.0 as money without its account. The directory has no field from which a debtor could learn the creditor's release, and adding one changes the protocol. `FF01` is true and is found beforehand by `gateway check`.
