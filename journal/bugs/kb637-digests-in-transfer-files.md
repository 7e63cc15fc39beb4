# KB637, in the commands: a digest that reads as a UUIDv7 left its file open for ever

**Found by** a model tester. 14 of 1,000 MD5 digests were UUIDv7s of a time centuries ahead. `submit` and `cancel` gave `rejected` and exit status 3 on every run.

**Cause.** 32 hexadecimal digits are a UUID, and version 4 admits a dated id only near its time.

**Fix** (`aliases.rs`). An id whose time is over a year after the row's date and the present stops the file with status 1, unless it is paid. The error advises `uuid:DIGITS`, which has the id that a gateway uses.
A row of that form is refused if the digits themselves are paid with its content.

**Rejected.** Hashing such a reference, as the gateway does: release 0.4.0 paid it from files under the digits, so a repeat would pay again. Refusing it while parsing: a file that 0.4.0 paid could not be repeated.

**Tests.** `a_digest_that_reads_as_a_distant_dated_id_stops_its_file`, `a_digest_that_protocol_version_3_paid_is_not_paid_again`.

**Cost.** A lookup for those rows. `--dry-run` does not report them.
