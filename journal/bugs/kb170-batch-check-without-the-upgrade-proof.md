# KB170: the earlier number of KB231

One bug was recorded under both numbers. [KB231](kb231-batch-check-without-the-upgrade-proof.md) has its cause, fix, test and cost.
