# The file rules F1, F3 and F4

## Problem

Release 0.4.0 guessed from other rows whether a file was cut, and from byte patterns whether text was misdecoded. The guesses took 279 lines, refused ordinary text (KB361), and missed
a single row (KB11), a lossy conversion (KB290) and invisible characters (KB401).

## Decisions

| Question | Decision | Why |
|---|---|---|
| White space outside ASCII in a reference | Accepted | The derivation already makes it one space, and copied cells often end in U+00A0 |
| Lookups of refused references | Accepted | Old payments must stay visible. No such lookup is final without a receipt, because a hashed id is never dated. `cancel` refuses them, since it would cancel another id than the paid one |
| Which characters are invisible | Controls, `Cf`, `Default_Ignorable_Code_Point`, U+2800 and U+FFFC, from ICU's tables | A list of our own would age |
| Joiners and direction marks in the text of rows without ids | Accepted beside a character outside ASCII | They are spelling in Persian, Hebrew and emoji. The batch marker refuses a file in which they change |
| Batch names outside ASCII | Accepted | The only way forward from a refusal is a new name, which pays twice |
| `--encoding` on a file that is valid UTF-8 | Still refused | It is a property of the bytes, not a guess about words, and the decoder would garble every account silently |
| An ignored last column without a final newline | Accepted | A cut in it changes no payment |

## Correction to the design

F3 accepts a quoted last value, and its test demands that every prefix is refused or means a subset. Both cannot hold: `"27"` is a complete value, and the first four bytes of `"27"" screen"`.
We kept the acceptance, except in the id column, where the whole file would then pay that row again. The exception is one byte position of each doubled mark in the last column, the property test excludes exactly those, and the manual states it.
A shortened account or remittance is not paid twice: the whole file then gives `conflict`, or is refused under its name. An id with a quotation mark in the last column would be.

After release 0.5.0 the exception was removed ([KB11](bugs/kb11-cut-amount-and-future-date.md)).
