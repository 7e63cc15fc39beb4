# KB282: a paid batch was refused as edited on a machine that had extended it

**Found** by a model tester. One machine paid a file without ids, and another paid an extension. There the unchanged original exited with 1: "line 2 is new".

**Cause.** A record lists only the rows that its machine sends, and every other row counted as new.

**Fix.** The comparison follows the lookups, and a row with a receipt is not new. Adding paid rows to the record was rejected, because it would not repair existing records.

**Test.** `a_paid_row_is_not_new_on_a_machine_that_recorded_only_an_extension`.

**Cost.** An edited file is refused after its lookups instead of before them.
