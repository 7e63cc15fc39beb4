# Restarts and clocks: evidence instead of timeouts

## Problem

Two rules let time stand in for evidence. A restarted quorum signed 5 s after its first answer, so snapshots with a later peer forked (KB31, KB104). A clock step counted after five minutes (KB21).
Permission to sign depended on eight values in four structs, and the clock guard on six mechanisms, one of them a second clock in `node`.
The rules that replace them are R6 and S8 of `docs/protocol.md`. This entry has the choices that the design left open.

## The runtime record

| Question | Chosen | Rejected |
|---|---|---|
| Where | `/dev/shm/delmora-UID` always, and the unit's directory if it exists; all are written | One path: `init` by hand and the unit would use different ones, and a start by hand would leave the unit's record stale |
| When it is written | Only by a process that signs, before its messages leave | At each start: a second restore of the same snapshot would match it. The model's `record-only-when-signing` is that fork |
| A WAL behind it | Lost state, and the floor must exceed it | Only "no evidence": the record is a proof that costs nothing |
| A WAL beyond it | Counts if the record's process advanced it. A process writes its tag before its first fsync | Any WAL beyond it: after a run of 0.4.0, which keeps no record, a snapshot from that run would pass |
| Another `data_dir` | The record counts at any path ([KB602](bugs/kb602-runtime-record-at-another-path.md)) | No evidence either way, as in release 0.5.0: snapshots at another path forked the chain |
| `init` | Writes a record, and refuses if one shows a signature | Trusting a WAL that has never signed: an image taken just after `init` would repeat KB32 |

A record is one `pwrite` to each file for each fsync with a signature, on the consensus thread.
Below protocol version 4 it confirms no WAL, since release 0.4.0 can have signed meanwhile ([KB503](bugs/kb503-snapshot-from-a-rollback-to-0-4-0.md)).

`resume` and the override share one channel, a locked file in `data_dir`. A socket in the runtime directory would be missing exactly where no tmpfs is usable, and any local user could take an abstract socket's name.
A devnet runs the real command with its own clock. A variable that implies it would outlive its incident, as the flag of KB190 did.

## The clock

- Small forward steps share a budget of 1 s that refills at 0.1%. Without it, 4,000 steps of 0.9 s were an hour.
- Backward steps still apply at once, with the chain's floor. Ignoring them would leave a chain that is ahead there for ever, since no `resume` can lower its time. Undoing one needs no confirmation.
- The hour is measured at the process's start. At the boot, an old snapshot on a host with a long uptime would pass; at the present, a wait for peers would turn into a request for `resume`.
- A median is not required to sign. With round trips over 10 s no sample is accepted, and the chain must be live under any finite delay. So the cap by the statuses of `2f` peers stays.
- The wait after a boot had no timer, and counted the age that the next slot had before the outage. `a_common_reboot_extends_an_outage_by_at_most_a_quarter` passed only by the luck of its leaders, and failed with other block hashes: 15,260 ms of 15,200.
  A timer gave 15,250 ms. The wait now ignores the first second of the lead, and the test passes unchanged.

## Versions 1 and 2

A read-only validator still signs checkpoints. At first it signed nothing, and the version 1 sample answered `the execution of slot 4 has no proof yet`, because no later block proves a halted chain's last window.
The simulator builds old chains with a switch that exists only under the `mutations` feature.

## The model

The first model kept each process's set of signing peers, and did not finish in 150 s. One set since the last disk fault allows more, and with one fault in the larger configuration takes 18 s on three cores; all 16 searches take 99 s on a loaded machine.
Its first counterexample was real: beside a Byzantine validator, an overriding validator is the `f + 1`-th signer that releases an unmarked snapshot. The runbook now has operators mark every snapshot before an override.

## A validator without state is no witness

A model tester rolled back three of four disks, and emptied or visibly rolled back the fourth. All four answered, so the three signed at once and paid an id twice.
That is beyond `f`, but the evidence existed: the fourth knew of its loss. The model had missed it, because its witness always keeps its disk.

A validator that has lost state now answers with the finalized slot 0, and such an answer counts as silence for the rule of all validators.
A new field would not decode at release 0.4.0, and withholding the watermark would discard evidence and look like a peer that never received one.
The cost is that a common reboot with one lost disk needs `resume`, as one with a silent validator does. The model still has an intact witness, so only the simulator checks this:
`snapshots_of_a_quorum_halt_beside_a_validator_that_lost_its_state`.
