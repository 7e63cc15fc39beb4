# KB645: accepted `SplmtryData` arrived broken

Found by a model tester. With 16 prefixes the creditor got no details, a repeated attribute made its document ill-formed, and `xsi:nil` and `xsi:type` were dropped.

**Cause.** The writer adds a declaration for each prefix, and the decoder counted those against the limits of a bank's message. Attributes were compared by prefix.

**Fix.** The encoder parses what it wrote within the limits of 0.5.0, and refuses any difference. The decoder accepts all that 0.5.0 could write, and drops a repeated attribute. A message with one is no XML. `xsi:nil` and `xsi:type` are kept inside `Envlp`, with the type's prefix. No comparison counts them, since 0.5.0 paid without them.

**Tests.** `crates/iso20022/tests/supplements.rs`.

**Cost.** Supplementary data is parsed once more. An element that is written with over 32 attributes gets `FF01`.
