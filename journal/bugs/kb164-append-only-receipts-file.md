# KB164: Python could not append to an append-only receipts file

- **Found by** a model tester, in the fix of [KB121](kb121-append-to-a-torn-receipt-line.md). It was never released.
- **Symptom.** After `chattr +a`, `write_receipts` raised `PermissionError` for a paid transfer, although the file was intact.
- **Cause.** `repair_last_line` mapped and truncated every file.
- **Fix.** It first reads the last byte, and changes nothing if that is a newline.
- **Test.** `test_an_intact_file_is_only_read_before_an_append`.
- **Cost.** None.
