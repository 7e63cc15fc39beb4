# KB192: one object of a fork stopped the eviction of statements, and every retirement

- **Found by** a model tester, as a lead of [KB111](kb111-one-object-blocks-eviction.md).
- **Symptom.** With such an object in the cold store, statement files stayed local. The validator also did not count as storing the whole chain, although its segment was local and intact.
- **Cause.** The conflict was the step's error, which skipped the statement files, and the store's error, which makes all cold blocks count as unreadable.
- **Fix.** The step reports the conflict after it has moved the statement files. An object of another chain keeps its warning and alert, but is no failure of the store: no read returns its blocks, and damage of the local segment becomes a gap.
  An unreadable object still is one, since it can be the only copy of some blocks.
- **Tests.** `object_of_another_chain_does_not_block_the_eviction_of_statement_files` and `object_of_another_chain_is_no_failure_of_the_store_and_hides_no_local_damage` fail without the fix.
- **Cost.** The fork's statement files are replaced. Its blocks yield them again.
