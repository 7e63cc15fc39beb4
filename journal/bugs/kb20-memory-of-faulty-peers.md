# KB20: faulty peers add memory beyond the budgets (open)

- **Found by** a model's review of the documented memory budgets.
- **Symptom.** A peer that sends all but the last byte of a longest message makes the link retain it: 6.2 MB on the `sync` lane and 2.7 MB on each other lane. It is shown in the decoder, and was not measured on a running validator.
- **Cause.** Receive windows and message limits are per link. No budget covers all links together.
- **Considered.** Under a shared budget, faulty peers could occupy it and block the honest peers' messages. The receive timeout does not help against a peer that sends a byte now and then. A fix needs the core to tell the network from which peers it awaits a long message.
- **Test.** `incomplete_messages_of_faulty_peers_fit_the_memory_allowance` in `delmora-network` is expected to fail.
