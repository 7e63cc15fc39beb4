# KB20: faulty peers add memory beyond the budgets (open)

- **Found by** a model's review of the documented memory budgets.
- **Symptom.** A peer that sends all but the last byte of a longest message makes the link retain it: 6.2 MB on the `sync` lane and 2.7 MB on each other lane. It is shown in the decoder, and was not measured on a running validator.
- **Cause.** Receive windows and message limits are per link. No budget covers all links together.
- **Considered.** Under a shared budget, faulty peers could occupy it and block the honest peers' messages. The receive timeout does not help against a peer that sends a byte now and then. A fix needs the core to tell the network from which peers it awaits a long message.
- **Why a budget in memory is unsafe.** A faulty peer that withholds a last byte cannot be distinguished from an honest one on a slow link. With space for at most `f` longest messages, a receiver
  that never evicts one is blocked by `f` faulty peers. One that evicts after a timeout must let it grow, for progress under any delay, and faulty peers then delay each honest message by that timeout.
- **Not enough.** Discarding unrequested sync replies: chain hash queries go to every peer, and a faulty one can leave its request open. Batches and proposals are not requested at all.
- **Left to try.** Writing messages beyond a shared budget to unlinked files, which the ingress reads when their turn comes. That starves nobody and changes no wire format. It was not implemented: faulty peers could then
  force disk writes on the network thread, which needs measurements under load. The receive windows, 74 MiB for 33 peers, would need it too, since the budgets leave about 1 MiB.
- **A second review, without an implementation.** Spilling only incomplete messages would pass the test and leave the bug: a complete longest message of a throttled peer waits in the ingress queue and holds the same memory.
  A guaranteed share bounds only messages that fit it. A fix needs sync replies and configuration proofs in parts of that size, which changes the wire format, and a smaller budget elsewhere for the shares.
- **Test.** `incomplete_messages_of_faulty_peers_fit_the_memory_allowance` in `delmora-network` is expected to fail.
