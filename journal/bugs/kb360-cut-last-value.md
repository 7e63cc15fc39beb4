# KB360: a cut last id was paid twice, and `1.250,00` was paid as 1.25

**Found by** a model tester. `INV-1003` was cut to `INV-100` below `INV-1001` and `INV-1002`. With correct `--control-sum` and `--expected-rows`, the cut file and the complete one each paid the row. Without them, `1.250,00` cut to `1.25` was paid below `2.500,00`.

**Cause.** The evidence of [KB11](kb11-cut-amount-and-future-date.md) knew only standard formats, and took either separator for the decimal one. The docs claimed that the two options show all other cuts.

**Fix** (`input/truncation.rs`, `input/value_pattern.rs`). The format also comes from the earlier rows: their common prefix, their character classes if they have one length, and their decimal separator. A last value that ends inside it needs a final newline.

**Rejected.** Requiring the newline after every id or member, or after the shortest value: complete files end so, as with the ids `salary` and `rent`. The same holds for `100` below `1000` in `amount_minor`.

**Narrowed.** The first version took a format from two rows and a prefix from one, also in `remittance`. A second model tester showed seven ordinary files that it refused, such as the ids `1041`, `1187` and `998`. A format now needs ten rows and a prefix two, and `remittance` is exempt. Two cases left the test of cuts for that reason.

**Tests.** `every_cut_of_a_last_value_in_the_format_of_the_other_rows_is_refused` fails without the fix. `a_short_last_value_alone_is_no_evidence_of_a_cut` lists files that must keep working.

**Cost.** A complete file of that shape, such as `INV-7` below ten ids with four digits, needs a final newline, also for `status`.

**Remains (KB11).** A cut that leaves an ordinary file: at the end of a line, in the only row, in `amount_minor` or `remittance`, before an optional value, or below values without one format, such as `INV-100` below `INV-999` and `INV-1000`, or member `1` below `2`. `--expected-rows` with `currency` as the last column detects every cut.

## Protocol version 4

The evidence from other rows is deleted. [Rule F3](../file-rules.md) refuses every such cut.
