-------------------------------- MODULE Slot --------------------------------
(***************************************************************************)
(* One slot of docs/protocol.md, at four validators of which one is        *)
(* Byzantine. docs/model.md has the command and the results.               *)
(*                                                                         *)
(* The Byzantine validator has signed everything, so a certificate exists  *)
(* once two honest validators have signed it. Every message that exists    *)
(* may reach any validator at any time, or never. Every proposer may be    *)
(* Byzantine, so every justified block counts as proposed. A coin may be   *)
(* known at any time. A message and its WAL record are one step (V1).      *)
(***************************************************************************)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS
    Honest,          \* The three honest validators.
    Blocks,
    LeaderViewCount, \* The views below it are leader views, and the others coin views.
    SampledViewCount, \* This many coin views, from the first, are sampled.
    ViewCount,
    RemovedRule      \* "none", or the rule that this run leaves out.

VARIABLES
    \* What honest validators have sent. Only the number of distinct signers matters.
    prepareVotes,    \* The count of each <<view, proposer, block>>, up to HonestQuorum.
    secondVotes,     \* The same, for commit votes, and for lock votes in full views.
    timeouts,        \* For each view, the lowest two lock views that its timeouts signed.
    wal,             \* What each validator has logged. It logs before it sends (V1).
    memory           \* What its rules read, and a restart rebuilds from the WAL.

NoLock == -1
NoTimeout == ViewCount
HonestQuorum == 2
Views == 0..(ViewCount - 1)

HasRule(rule) == RemovedRule # rule
IsLeaderView(v) == v < LeaderViewCount
IsSampledView(v) == v - LeaderViewCount \in 0..(SampledViewCount - 1)
Max(a, b) == IF a > b THEN a ELSE b
Min(a, b) == IF a < b THEN a ELSE b

(* Proposers are interchangeable, so the one that leads or is elected is called "winner". *)
(* With every rule in force nothing reads a vote for another one.                          *)
LockProposers(v) ==
    IF IsLeaderView(v) \/ HasRule("C4-lock-only-winner") THEN {"winner"} ELSE {"winner", "other"}
DecisionProposers(v) ==
    IF IsLeaderView(v) \/ HasRule("C5-decide-only-winner") THEN {"winner"} ELSE {"winner", "other"}
Proposers(v) == LockProposers(v) \union DecisionProposers(v)

Statements == {s \in Views \X {"winner", "other"} \X Blocks : s[2] \in Proposers(s[1])}
IsCertified(votes, v, p, b) == votes[<<v, p, b>>] = HonestQuorum

LockBlocks(v) ==
    IF v = NoLock THEN Blocks
    ELSE {b \in Blocks : \E p \in LockProposers(v) : IsCertified(prepareVotes, v, p, b)}

Rank(lockView) == IF HasRule("V6-no-lock-ranks-lowest") THEN lockView ELSE Max(lockView, 0)

(* V6: the lock views of all timeout certificates for v. The Byzantine signer reports any lock. *)
CertificateLocks(v) ==
    {l \in NoLock..v :
        /\ timeouts[v][2] # NoTimeout
        /\ HasRule("V6-highest-lock") => Rank(timeouts[v][2]) <= Rank(l)
        /\ LockBlocks(l) # {}}

(* V2. *)
JustifiedBlocks(v) ==
    IF v = 0 \/ ~HasRule("V2-propose-locked-block") THEN Blocks
    ELSE UNION {LockBlocks(l) : l \in CertificateLocks(v - 1)}

IsOpen(i) == memory[i].nextOpenView = wal[i].view \/ ~HasRule("V5-no-vote-after-timeout")

Init ==
    /\ prepareVotes = [s \in Statements |-> 0]
    /\ secondVotes = [s \in Statements |-> 0]
    /\ timeouts = [v \in Views |-> <<NoTimeout, NoTimeout>>]
    /\ wal = [i \in Honest |-> [
           view |-> 0,
           lock |-> NoLock,        \* The highest in an entry certificate or an own timeout.
           commitLock |-> NoLock,  \* A higher one that was logged with a commit vote.
           nextOpenView |-> 0,
           prepareVotes |-> {},    \* <<proposer, block>>, in the current view.
           secondVotes |-> {}]]    \* The same. Each is logged with its prepare certificate.
    /\ memory = [i \in Honest |-> [
           lock |-> NoLock,        \* A lock is identified by its view.
           nextOpenView |-> 0,
           prepared |-> {},        \* The proposers with a prepare vote in the current view.
           held |-> {}]]           \* Those whose prepare certificate got a second vote.

(* V4. A vote for a block that is already certified would enable nothing. *)
SendPrepareVote(i) == LET v == wal[i].view IN
    /\ IsOpen(i)
    /\ \E p \in Proposers(v) : \E b \in JustifiedBlocks(v) :
        /\ HasRule("V4-prepare-once") => p \notin memory[i].prepared
        /\ <<p, b>> \notin wal[i].prepareVotes
        /\ ~IsCertified(prepareVotes, v, p, b)
        /\ prepareVotes' = [prepareVotes EXCEPT ![<<v, p, b>>] = @ + 1]
        /\ wal' = [wal EXCEPT ![i].prepareVotes = @ \union {<<p, b>>}]
        /\ memory' = [memory EXCEPT ![i].prepared = @ \union {p}]
    /\ UNCHANGED <<secondVotes, timeouts>>

(* L2, C2 and C7. After a restart in a sampled view, only C4 restores the lock of a commit vote. *)
SendSecondVote(i) ==
    LET v == wal[i].view
        isLocking == (IsLeaderView(v) \/ IsSampledView(v)) /\ HasRule("L2-lock-on-commit-vote")
    IN
    /\ IsOpen(i)
    /\ \E p \in DecisionProposers(v) \ memory[i].held : \E b \in Blocks :
        /\ IsCertified(prepareVotes, v, p, b)
        /\ <<p, b>> \notin wal[i].secondVotes
        /\ secondVotes' = [secondVotes EXCEPT ![<<v, p, b>>] = Min(@ + 1, HonestQuorum)]
        /\ wal' = [wal EXCEPT ![i].secondVotes = @ \union {<<p, b>>},
                              ![i].commitLock = IF isLocking /\ IsLeaderView(v) THEN v ELSE @]
        /\ memory' = [memory EXCEPT ![i].held = @ \union {p},
                                    ![i].lock = IF isLocking THEN v ELSE @]
    /\ UNCHANGED <<prepareVotes, timeouts>>

LogLock(records, l) ==
    [records EXCEPT !.lock = Max(@, l), !.commitLock = IF @ > l THEN @ ELSE NoLock]

(* C4: the winner's certificate becomes the lock if it got a lock vote, and may if it only arrived. *)
TimeoutLocks(i, v) ==
    IF IsLeaderView(v) \/ ~HasRule("C4-lock-on-timeout") THEN {memory[i].lock}
    ELSE IF "winner" \in memory[i].held THEN {v}
    ELSE IF LockBlocks(v) # {} THEN {memory[i].lock, v}
    ELSE {memory[i].lock}

(* V5. A leader view may be timed out before it is entered (L4, L6). No view follows the last. *)
SendTimeout(i) == LET v == memory[i].nextOpenView IN
    /\ v < ViewCount - 1
    /\ v = wal[i].nextOpenView
    /\ IsLeaderView(v) \/ v = wal[i].view
    /\ \E l \in TimeoutLocks(i, v) :
        /\ timeouts' = [timeouts EXCEPT ![v] = <<Min(@[1], l), Min(@[2], Max(@[1], l))>>]
        /\ wal' = [wal EXCEPT ![i] = [LogLock(@, l) EXCEPT !.nextOpenView = v + 1]]
        /\ memory' = [memory EXCEPT ![i].lock = l, ![i].nextOpenView = v + 1]
    /\ UNCHANGED <<prepareVotes, secondVotes>>

(* V3. After the last leader view this is the handoff. *)
EnterView(i) ==
    /\ \E v \in wal[i].view..(ViewCount - 2) : \E l \in CertificateLocks(v) :
        LET adopted == IF HasRule("V3-adopt-lock") THEN l ELSE NoLock IN
        /\ wal' = [wal EXCEPT ![i] = [LogLock(@, adopted) EXCEPT
               !.view = v + 1, !.nextOpenView = Max(@, v + 1), !.prepareVotes = {}, !.secondVotes = {}]]
        /\ memory' = [memory EXCEPT ![i] = [
               lock |-> Max(@.lock, adopted),
               nextOpenView |->
                   IF HasRule("V5-keep-timeouts-on-entry") THEN Max(@.nextOpenView, v + 1) ELSE v + 1,
               prepared |-> {},
               held |-> {}]]
    /\ UNCHANGED <<prepareVotes, secondVotes, timeouts>>

(* V1. Any validator restarts, any number of times. *)
Restart(i) ==
    LET records == wal[i]
        hasCommitLock == HasRule("V1-log-commit-vote-certificate")
        hasCertificates == HasRule("V1-log-lock-vote-certificate") \/ IsLeaderView(records.view)
    IN
    /\ memory' = [memory EXCEPT ![i] = [
           lock |-> IF hasCommitLock THEN Max(records.lock, records.commitLock) ELSE records.lock,
           nextOpenView |-> IF HasRule("V1-log-timeout") THEN records.nextOpenView ELSE records.view,
           prepared |-> IF HasRule("V1-log-vote") THEN {m[1] : m \in records.prepareVotes} ELSE {},
           held |-> IF hasCertificates THEN {m[1] : m \in records.secondVotes} ELSE {}]]
    /\ UNCHANGED <<prepareVotes, secondVotes, timeouts, wal>>

Next == \E i \in Honest :
    SendPrepareVote(i) \/ SendSecondVote(i) \/ SendTimeout(i) \/ EnterView(i) \/ Restart(i)

(* The blocks with a commit certificate (L2) or a decision (C5). C6 votes only for the latter. *)
DecidedBlocks ==
    {b \in Blocks : \E v \in Views : \E p \in DecisionProposers(v) : IsCertified(secondVotes, v, p, b)}

Agreement == Cardinality(DecidedBlocks) <= 1

(* Shortens the search for a counterexample. A run with every rule in force does not use it. *)
HasOnePartialQuorum ==
    Cardinality({s \in Statements : prepareVotes[s] = 1 \/ secondVotes[s] = 1}) <= 1

Symmetry == Permutations(Honest) \union Permutations(Blocks)
=============================================================================
