# KB840: a delivered namespace can be no URI

Found by a model, with the fuzz target `details`. Open.

A debtor can put any text into a namespace of `SplmtryData`. The document is well-formed and valid, but `xmllint` reports a namespace error, and a stricter parser may refuse it.

**Attempt.** The three characters that made validation or parsing fail are percent-encoded ([KB645](kb645-supplementary-data.md)). Encoding every namespace that some parser dislikes would also change honest ones with spaces or non-ASCII letters, which 0.5.0 delivered unchanged, and treating them as absent would hide the account.

**Expected failure.** `a_delivered_namespace_is_a_uri`.
