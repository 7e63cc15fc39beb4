------------------------------- MODULE Rejoin -------------------------------
(***************************************************************************)
(* The rejoin (R6) of docs/protocol.md, at four validators of which one    *)
(* may be Byzantine. docs/model.md explains the abstractions.              *)
(*                                                                         *)
(* A validator votes once in one slot, and Slot.tla shows that agreement   *)
(* needs no more than that no honest validator forgets what it has signed. *)
(* Processes restart and hosts boot at any time, and disks are wiped or    *)
(* return to a snapshot from before the vote.                              *)
(***************************************************************************)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
    Witness,    \* It keeps its disk and has seen every watermark, but may be silent for ever.
    Exposed,    \* The other honest validators: three, or two if one is Byzantine.
    Blocks,
    RemovedRule \* "none", or the rule that this run leaves out.

VARIABLES
    state,      \* The SigningState of each process.
    wal,        \* Its vote, its position, and whether it has logged a loss or a floor.
    record,     \* The position in the host's runtime record.
    signers,    \* The validators that have been signing at any time since the last disk fault.
    requests,   \* What an operator has asked of this process.
    seen,       \* The highest position that Witness holds.
    votes,      \* The blocks for which each validator has sent a vote.
    disks       \* Which disk faults have happened.

MaxFaults == 1
Quorum == 3
Honest == Exposed \union {Witness}
ByzantineCount == 4 - Cardinality(Honest)
NoRecord == -1
HasRule(rule) == RemovedRule # rule

(* Position 0 is that of the snapshot, and 1 is any later one. *)
SnapshotWal == [vote |-> {}, position |-> 0, isLost |-> FALSE, hasFloor |-> FALSE]
IsSigning(s) == s \in {"Signing", "Overridden"}
IsDecided(b) == Cardinality({v \in Honest : b \in votes[v]}) + ByzantineCount >= Quorum

Init ==
    /\ state = [v \in Honest |-> "Signing"]
    /\ wal = [v \in Honest |-> SnapshotWal]
    /\ record = [v \in Honest |-> 0]
    /\ signers = Honest
    /\ requests = [v \in Honest |-> {}]
    /\ seen = [v \in Honest |-> 0]
    /\ votes = [v \in Honest |-> {}]
    /\ disks = "intact"

(* New processes start for the validators of `started`, with these WALs and records. *)
Start(started, newWal, newRecord, hasEmptyWal) ==
    LET isLost(v) ==
            \/ newWal[v].isLost
            \/ hasEmptyWal /\ HasRule("empty-wal-is-lost")
            \/ newRecord[v] > newWal[v].position /\ HasRule("wal-behind-record-is-lost")
        kept == {request \in {"resume", "override"} :
                    IF request = "resume" THEN ~HasRule("resume-ends-with-process")
                    ELSE ~HasRule("override-ends-with-process")}
    IN  /\ state' = [v \in Honest |->
                IF v \notin started THEN state[v]
                ELSE IF isLost(v) THEN "StateLost" ELSE "AwaitingPeers"]
        /\ wal' = [v \in Honest |->
                IF v \in started /\ isLost(v) /\ HasRule("log-loss")
                THEN [newWal[v] EXCEPT !.isLost = TRUE] ELSE newWal[v]]
        /\ record' = [v \in Honest |->
                IF v \in started /\ ~HasRule("record-only-when-signing")
                THEN newWal[v].position ELSE newRecord[v]]
        /\ requests' = [v \in Honest |->
                IF v \in started THEN requests[v] \intersect kept ELSE requests[v]]

Restart(v, isBoot) ==
    /\ Start({v}, wal, IF isBoot THEN [record EXCEPT ![v] = NoRecord] ELSE record, FALSE)
    /\ UNCHANGED <<signers, seen, votes, disks>>

ReplaceDisks(affected, booted, isWipe) ==
    /\ Start(affected,
             [v \in Honest |-> IF v \in affected THEN SnapshotWal ELSE wal[v]],
             [v \in Honest |->
                IF v \notin booted THEN record[v]
                ELSE IF HasRule("record-on-tmpfs") THEN NoRecord ELSE 0],
             isWipe)
    /\ signers' = IF HasRule("fresh-nonce") THEN {v \in Honest \ affected : IsSigning(state[v])}
                  ELSE signers

(* Any disks are wiped. A second fault can follow in the smaller configuration. *)
Wipe(affected, booted) ==
    /\ disks \in {"intact", "wiped"}
    /\ disks' = IF disks = "intact" /\ ByzantineCount = 1 THEN "wiped" ELSE "final"
    /\ ReplaceDisks(affected, booted, TRUE)
    /\ UNCHANGED <<seen, votes>>

(* One rolled-back validator is faulty, so beside a Byzantine one only a whole quorum is covered. *)
RollBack(affected, booted) ==
    /\ disks \in {"intact", "wiped"}
    /\ disks' = "final"
    /\ ByzantineCount = 0 \/ (affected = Exposed /\ \A v \in affected : seen[v] = 1)
    /\ ReplaceDisks(affected, booted, FALSE)
    /\ UNCHANGED <<seen, votes>>

(* The WAL, the runtime record and the watermark advance before a signed message leaves. *)
Advance(v, newWal) ==
    /\ wal' = [wal EXCEPT ![v] = [newWal EXCEPT !.position = 1]]
    /\ record' = IF HasRule("record-before-send") THEN [record EXCEPT ![v] = 1] ELSE record
    /\ seen' = [seen EXCEPT ![v] = 1]

Vote(v, b) ==
    /\ IsSigning(state[v]) /\ wal[v].vote = {} /\ ~wal[v].hasFloor
    /\ Advance(v, [wal[v] EXCEPT !.vote = {b}])
    /\ votes' = [votes EXCEPT ![v] = @ \union {b}]
    /\ UNCHANGED <<state, signers, requests, disks>>

BeginSigning(v, newState) ==
    /\ state' = [state EXCEPT ![v] = newState]
    /\ signers' = signers \union {v}

(* The Byzantine validator always answers, as signing and without a watermark. *)
CountSigners(v, answered) == Cardinality((answered \intersect signers) \ {v}) + ByzantineCount
ProvesRollback(v) == seen[v] > wal[v].position /\ HasRule("watermark-proves-rollback")

StartVerified(v, answered) ==
    /\ \/ state[v] = "AwaitingPeers"
       \/ state[v] = "StateLost" /\ "resume" \in requests[v] /\ ~HasRule("resume-resolves-no-loss")
    /\ 1 + Cardinality(answered) + ByzantineCount >= Quorum
    /\ ~(Witness \in answered /\ ProvesRollback(v))
    /\ \/ CountSigners(v, answered) > IF HasRule("f-plus-1-signers") THEN MaxFaults ELSE MaxFaults - 1
       \/ answered = Honest \ {v}
       \/ record[v] # NoRecord
       \/ "resume" \in requests[v]
       \/ ~HasRule("no-timeout")
    /\ BeginSigning(v, "Signing")
    /\ record' = [record EXCEPT ![v] = wal[v].position]
    /\ UNCHANGED <<wal, requests, seen, votes, disks>>

(* The answer of Witness counts whenever it arrives. *)
LossDetected(v) ==
    /\ state[v] \in {"AwaitingPeers", "Signing"} /\ ProvesRollback(v)
    /\ state' = [state EXCEPT ![v] = "StateLost"]
    /\ wal' = [wal EXCEPT ![v].isLost = TRUE]
    /\ UNCHANGED <<record, signers, requests, seen, votes, disks>>

FloorComputed(v) ==
    /\ state[v] = "StateLost" /\ CountSigners(v, Honest) >= Quorum
    /\ BeginSigning(v, "Signing")
    /\ Advance(v, [wal[v] EXCEPT !.isLost = FALSE, !.hasFloor = HasRule("signing-floor")])
    /\ UNCHANGED <<requests, votes, disks>>

OverrideApplied(v) ==
    /\ state[v] = "StateLost" /\ "override" \in requests[v]
    /\ BeginSigning(v, "Overridden")
    /\ Advance(v, [wal[v] EXCEPT !.isLost = FALSE, !.hasFloor = FALSE])
    /\ UNCHANGED <<requests, votes, disks>>

IsUnmarkedSnapshot(v) == state[v] # "StateLost" /\ wal[v].position < seen[v]

(* An operator resumes any validator but one that returned to a snapshot without knowing it. *)
RequestResume(v) ==
    /\ ~IsSigning(state[v]) /\ requests[v] = {}
    /\ ~IsUnmarkedSnapshot(v)
    /\ requests' = [requests EXCEPT ![v] = {"resume"}]
    /\ UNCHANGED <<state, wal, record, signers, seen, votes, disks>>

(* An operator overrides only in a halt, once every snapshot is marked, and gives up the forgotten vote. *)
RequestOverride(v) ==
    /\ state[v] = "StateLost" /\ \A b \in Blocks : ~IsDecided(b)
    /\ \A p \in Honest : ~IsUnmarkedSnapshot(p)
    /\ requests' = [requests EXCEPT ![v] = {"override"}]
    /\ votes' = [votes EXCEPT ![v] = wal[v].vote]
    /\ UNCHANGED <<state, wal, record, signers, seen, disks>>

Next ==
    \/ \E v \in Honest, b \in Blocks : Vote(v, b)
    \/ \E v \in Exposed :
        \/ \E isBoot \in BOOLEAN : Restart(v, isBoot)
        \/ \E answered \in SUBSET (Honest \ {v}) : StartVerified(v, answered)
        \/ LossDetected(v) \/ FloorComputed(v) \/ OverrideApplied(v)
        \/ RequestResume(v) \/ RequestOverride(v)
    \/ \E affected \in SUBSET Exposed \ {{}} : \E booted \in SUBSET affected :
        Wipe(affected, booted) \/ RollBack(affected, booted)

Agreement == Cardinality({b \in Blocks : IsDecided(b)}) <= 1

(* No restart or boot alone is taken for a loss. *)
NoFalseLoss == disks = "intact" => \A v \in Honest : state[v] # "StateLost"

Symmetry == Permutations(Exposed) \union Permutations(Blocks)
=============================================================================
