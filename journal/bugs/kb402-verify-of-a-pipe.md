# KB402: a valid statement from a pipe gave the exit status of a forged one

Found by a model tester with `verify /dev/stdin`.

**Cause.** `verify` opened a path once to recognize its kind, and again to verify it. The second reader of a pipe started after the first one's buffer.
The config file was read twice in the same way.

**Fix.** `SavedFile` opens an input once, recognizes it by its first 256 bytes, and puts them before the rest. The verifiers take that type and no path, so none can open it again.
The config file is read once. Transfer files and receipts were already read once.

**Test.** `a_pipe_gives_the_result_of_a_file` compares status and output for a file and a pipe.

**Cost.** None.
