# KB830: `DLMR:7` could name another member than 7

- **Found by** following a model tester's lead: `--directory-entry` accepts `DLMR:1` as an id of member 2.
- **Cause.** The gateway overrode such an id only if member 1 had a directory entry. Otherwise a payment to `DLMR:1` was paid to member 2. Documents named member 2 by it in both cases.
- **Fix.** The gateway ignores every listed id of that system. Refusing the change would alter execution.
- **Test.** `a_number_names_no_other_member`.
- **Cost.** A directory that lists its own ids under `DLMR` must move them to another system; they get `RC04`.
