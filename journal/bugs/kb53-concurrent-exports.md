# KB53: concurrent exports to one path destroyed one

**Found by** a model tester, in 31 of 150 rounds of six commands. A lead also showed that `verify --receipts --output` replaced a statement's CSV.

**Cause.** The commit tested for the file and for a free backup name, and then renamed with replacement. All CSV outputs were recognized by their first two column names.

**Fix.** The file is moved into place only if the path is free, and the earlier one goes to a backup name that was created exclusively; both repeat after a lost race. `--follow` keeps its open file instead of opening the path again.
A CSV output is recognized by its whole header, also at the commit.

**Rejected.** A lock on the directory, which NFS does not provide.

**Tests.** `concurrent_commits_keep_every_file`, `a_csv_statement_is_replaced_only_by_another`. The tester's script passes.

**Cost.** An empty file at the path is kept as a backup too, since it may be a running `--follow`. The CSV of `blocks` and the listing of receipts have one format, and still replace each other.
