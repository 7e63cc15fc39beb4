# KB604: `delmora status` called an unready validator of 0.4.0 `ready`

- **Found by** a model tester.
- **Symptom.** A validator of 0.4.0 below its signing floor was `ready`, and the command exited with 0. A rolling upgrade that waits for it would stop the next validator too early.
- **Cause.** The command read `health.unready_reason`, which that release does not send.
- **Fix.** If the status names no release, the command asks `/readyz`.
- **Test.** `status_shows_the_readiness_of_release_0_4_0`.
- **Cost.** One more request for such a validator.
