# KB553: the gateway refused some valid XML

- **Found by** a comparison with libxml2 on random mutations.
- **Fix.** The amount `-0`, a number of over 24 characters with padding zeros, `24:00:00.000` and over 12 decimals of a second are accepted. The validation respells them, and cuts a second to 12 decimals, because a creditor's gateway of 0.5.0 validates the details and would otherwise drop them all. White space around a date was accepted already.
- **Mixed content** in `SplmtryData` is accepted too. Each run of text becomes an element of a reserved namespace, which a new creditor turns into text again, and 0.5.0 should deliver as it is; that was not run. Test: `mixed_content_reaches_the_creditor_in_its_order`. The `variants` of such a message gave the same result.
- **Open.** pacs.004.001.12 is a new message definition. `pyiso20022`, the grammar's source, lacks it, and a creditor's 0.5.0 would deliver such a return without any details, whereas status 400 is true. The schemas of the 16 that are not compared were not at hand.
- **Tests.** `a_valid_value_is_respelled_for_every_gateway`, `kb553_mixed_content_is_accepted`, and the expected failure `kb553_version_12_of_a_return_is_accepted`.
- **Cost.** None: only a value that fails the validation is respelled.
