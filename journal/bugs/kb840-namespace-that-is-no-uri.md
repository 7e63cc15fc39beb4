# KB840: a delivered namespace could be no URI

- **Found by** a model, with the fuzz target `details`.
- **Cause.** A debtor can put any text into a namespace of `SplmtryData`. The document is well-formed and valid, but `xmllint` reports a namespace error, and a stricter parser refuses it. Only three characters were encoded ([KB645](kb645-supplementary-data.md)).
- **Fix.** If any namespace of a document is no URI reference, the feed percent-encodes all, which keeps them distinct. A URI without `%` stays as it is.
- **Test.** `a_delivered_namespace_is_a_uri`. Of 5,000 random namespaces through two gateways, `xmllint` reported 3,520 errors before, and none after. A first version left 103: libxml2 reads `&` as `&#38;`, so that is encoded too.
- **Cost.** An honest namespace with a space, a non-ASCII letter, `&` or an IPv6 address, which 0.5.0 delivered unchanged, arrives encoded. That is why the first attempt was dropped; but any member could stop a strict consumer.
