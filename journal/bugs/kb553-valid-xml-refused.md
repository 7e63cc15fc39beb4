# KB553: the gateway refused some valid XML

- **Found by** a comparison with libxml2 on random mutations.
- **Fix.** The amount `-0`, a number of over 24 characters with padding zeros, `24:00:00.000` and over 12 decimals of a second are accepted. The validation respells them, and cuts a second to 12 decimals, because a creditor's gateway of 0.5.0 validates the details and would otherwise drop them all. White space around a date was accepted already.
- **Open.** Mixed content in `SplmtryData` needs ordered text in the element tree, and a creditor's 0.5.0 would deliver such a payment without any details, whereas `FF01` is true. pacs.004.001.12 is a new message definition, and its schema was not at hand; nor were the 16 that are not compared.
- **Tests.** `a_valid_value_is_respelled_for_every_gateway`, and the expected failure `kb553_mixed_content_is_accepted`.
- **Cost.** None: only a value that fails the validation is respelled.
