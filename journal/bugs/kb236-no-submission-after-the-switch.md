# KB236: submissions fail for a window after the switch from version 1 (open)

- **Found by** a model tester, as a regression of KB231.
- **Symptom.** Without a fault, 16 of 24 commands exited with 3 after 0.3 s, despite `--timeout 60`. They sent nothing.
- **Cause.** `confirm_protocol_version` fails at once if the chain has left version 1 without a proof, which exists only 64 slots later.
- **Not fixed.** It should wait for that proof, as `statement` does. That was not tried, and no test shows the bug.
