# KB645: accepted `SplmtryData` arrived broken

Found by a model tester. With 16 prefixes the creditor got no details, a repeated attribute made its document ill-formed, and `xsi:nil` and `xsi:type` were dropped.

**Cause.** The writer adds a declaration for each prefix, and the decoder counted those against the limits of a bank's message. Attributes were compared by prefix.

**Fix.** The encoder parses what it wrote within the limits of 0.5.0, and refuses any difference. The decoder accepts all that 0.5.0 could write, and drops a repeated attribute. A message with one is no XML. `xsi:nil` is kept inside `Envlp`. No comparison counts it, since 0.5.0 paid without it. A nested `Document` of the message's own namespace must be valid, since a schema validator checks it.

**What failed.** `xsi:type` was first kept too, with its prefix. `xmllint` then refused 10 of the fuzzer's 282 documents, because it cannot resolve the type. Any member could so stop a consumer that validates, and honest ones would have by accident. It is dropped as before, and the manual says so. A second run found that `|` in a namespace makes `xmllint` refuse a document, so the feed percent-encodes it.

**Tests.** `crates/iso20022/tests/supplements.rs`.

**Cost.** Supplementary data is parsed once more. An element that is written with over 32 attributes gets `FF01`.
