# KB672: one wrong bit left a settled cycle unreadable

- **Found by** a model tester.
- **Symptom.** With one bit of a member's head changed in a `.statements` file, `GET /v1/members/{member}/account?cycle=1` stayed 503 for 151 s and over a restart.
- **Cause.** `read_period_state` was the one reader that opened the file without recording damage, and the scan reads only headers.
- **Fix.** It goes through `read_file`, which schedules the rebuild.
- **Test.** `a_read_of_a_period_state_has_any_damage_that_it_meets_repaired` damages 20 offsets, locally and in the cold store.
- **Cost.** None. The read that meets the damage still gets 503.
