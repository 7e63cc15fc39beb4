# KB121: Python appended to a torn line, and the receipts file stopped verifying

**Found by** a model tester. A file size limit cut one write of `write_receipts`. The repeat joined its receipt to the fragment, and `verify`, `transfer status` and `transfer submit --receipts` then refused the whole file.

**Cause.** Only the commands removed a torn last line and took the file's lock, and both readers tolerated a torn line only at the end.

**Fix.**

- For each line, Python takes the lock, removes a torn last line or terminates a complete one, and appends (`receipt_lines.py`). It opens the file a second time for that. The caller's descriptor may be write-only, may be shared with threads or forked processes, which its lock would not exclude, and its buffer would write the rest of a failed line after the lock is gone.
- Both readers divide a line at `{"version":`, which cannot occur inside one, and skip the torn parts. That recovers the files that release 0.3.1 damaged, and those of writers that cannot be repaired: pipes, compressed files and Windows. A divided line is never valid JSON as a whole, so it misleads no other parser.

**Tests.** Python's `test_receipt_file.py`, and `a_line_that_was_appended_to_a_torn_one_is_read` in both clients. The tester's script passes.

**Cost.** A program that holds the file's `flock` itself while it calls `write_receipts` now waits for ever.
