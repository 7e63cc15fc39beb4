# KB682, the core's part: requests for queued batches

- **Found by** a model tester on 100 machines.
- **Symptom.** In an overload at the peak, pools refused over 100,000 offers, validators requested over 200,000 batches, and almost every slot missed the fast path.
- **The first guess was wrong:** that pools refused offers for lack of credit, and then had to fetch them. `batch_refused` now has four reasons. In the simulator and in a later halt on 100 machines, every refusal was `batch_refused_as_obsolete`: a surplus copy of a batch that was already final.
- **Cause.** A proposal overtakes its queued batches. Voters requested them from three peers, standbys forwarded them, origins resent them, and views timed out.
- **Fix.** The [window, the allowance of a backlog and the limit on resends](../request-window.md).
- **Test.** `an_overload_of_large_blocks_keeps_the_fast_path`. Before the fix it had 13,094 requests and no fast slot, and after it 1,029 and 31 of 37.
- **Cost.** See that entry.
