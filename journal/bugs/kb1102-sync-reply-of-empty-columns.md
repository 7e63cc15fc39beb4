# KB1102: a sync reply of empty columns took 22 times its size

- **Found by** a model tester, as a remainder of KB701. With blocks of 32 MB, one unrequested reply took an idle validator from 39 to 2,891 MiB.
- **Cause.** A part of the totals decoded any number of columns, although it has at most nine. Also, the logged budget used the `max_block_bytes` in force, while the limits on peer messages follow the highest that the chain has had.
- **Fix.** The decoder refuses more than nine; KB1013 bounds the same lists in a state. The budget uses the highest known value.
- **Test.** `a_part_with_too_many_columns_is_not_decoded`. The logged budget has only the tester's script.
- **Cost.** After a lowered block size the logged budget is higher than most components need. It is still logged only at a start.
