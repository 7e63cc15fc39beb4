# KB1131: coin views begin when a missing validator returns

- **Found by** a model tester on real processes, also before KB921's fix. Fixed.
- **Symptom.** One of four validators is down, and another has slow fsyncs for 5 s. After the first returns, up to half of the slots go to coin views for minutes. The p90 is 0.65 s instead of 0.47 s.
- **Cause.** While `f` validators are unreachable, a failed leader is no suspect but keeps its score, and a success clears only a suspect.
- **Fix.** A success also clears a leader that only unreachable validators keep off the list. The tester's script then had lasting coin views in 0 of 6 runs, against 4 of 6; one run had six coin slots once.
- **Test.** `a_success_beside_f_unreachable_validators_clears_an_earlier_failure`.
