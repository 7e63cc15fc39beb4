# KB185: a delta list without its base withdrew revocations

- **Found by** a model, while writing the first test of delta lists.
- **Symptom.** The file has full list 1 and a delta list that revokes a client. The operator installs a later delta list, whose base is full list 4, and keeps list 1. The client is served again.
- **Cause.** A delta list replaced any older one, although it omits the entries that have moved to its base.
- **Fix.** It replaces one only beside a verified full list whose number is at least that of its base. Its own entries apply in any case.
- **Rejected.** Treating such a file as invalid: a validator that started with it would no longer start.
- **Test.** `a_delta_list_adds_to_its_base_and_withdraws_nothing_without_it`.
- **Limit.** A restart knows only the file, as with any outdated list.
