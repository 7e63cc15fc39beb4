# KB271: messages that waited for the disk were not bounded

- **Found by** a model, as a lead from reading the code.
- **Symptom.** With the thread of the temporary files blocked, each reconnection of a peer added its whole send queue to the memory: 106 MB after eight, against a budget of 26 MB. It was shown on real links in a test, not on a validator process.
- **Cause.** A message beyond the budget stays in that thread's queue until it is written. Only its link's queue bounded it, and a new connection starts with an empty one.
- **Fix.** At twice the budget, a queue that would spill overflows instead. Its `Reset` waits for the earlier writes, since the core would otherwise resend in a loop. Each recipient's write is charged too. Short messages on an idle link still pass.
- **Not affected.** Received data stays charged to a window that outlives connections. A failed write, as on a full or read-only disk, releases its data, and the connection closes.
- **Tests.** `unwritten_messages_are_bounded_while_the_disk_hangs` fails without the fix. `an_unsent_message_that_cannot_be_spilled_is_released_and_followed_by_a_reset` covers failed writes, with a missing directory.
- **Cost.** A burst that is 4 Q ahead of the disk is dropped and sent again.
