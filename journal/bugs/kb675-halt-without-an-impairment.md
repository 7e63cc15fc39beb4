# KB675: a halt by hung disks sent no impairment

- **Found by** a model tester.
- **Symptom.** With the fsyncs of two of four validators hung, none sent `Delmora-Impaired`, and a submission with `Delmora-On-Impairment: respond` waited for its whole timeout.
- **Cause.** An impairment followed only from two causes of a halt. `slow-disk` is withheld if over `f` disks are slow, and a validator that cannot sign is still heard.
- **Fix.** The halt itself counts. A validator is impaired once a block is 5 s overdue, or 2 s while its peers' reports show no quorum that can sign with fast disks, and until the next block. The value is `slow-disk` if its own disk is slow, and otherwise `isolated`.
- **Rejected.** A new value, which clients of 0.5.0 do not know. Always 2 s: a slot under overload can take that long, and a bank that moves sends its transfers again.
- **Test.** `every_validator_is_impaired_in_a_halt_that_hung_disks_cause`, also with one validator down and one hung disk.
- **Cost.** None in a running chain. The header follows such a halt by 2 to 5 s.
