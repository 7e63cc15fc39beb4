# KB401: an invisible character gave a reference a second id

A model tester paid `INV-1` with a trailing U+200B, and again without it. The error for U+FEFF offered the UUID of the text with that character, which paid a third time.

**Cause.** Only U+FEFF and controls were refused, only in CSV, and as a spreadsheet's conversion, whose advice keeps the id of the present text.

**Fix.** `reference::parse_reference` refuses [every invisible character](../file-rules.md) before any other check, for CSV, JSON Lines, `--id`, `cancel` and Python. Its error names the ids with and without them.
They are also refused in `--batch-id` and in the text of rows without ids. Removing them silently was rejected: it changes the id of a reference that was paid with one.

**Tests.** `a_reference_with_an_invisible_character_is_refused_with_both_ids`, `an_invisible_character_in_a_batch_name_or_in_content_is_refused`.
