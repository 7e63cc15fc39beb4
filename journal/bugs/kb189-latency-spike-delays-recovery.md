# KB189: one latency spike delayed the recovery from later partitions

- **Found by** a model tester, in the first fix of [KB186](kb186-dials-congest-a-narrow-link.md).
- **Symptom.** After a spike, the recovery from a partition took up to 6.8 s, and the halt of [KB113](kb113-timeout-after-partitions.md) lasted 48 s again.
- **Cause.** A path counted as slow for ten minutes after its last slow sample.
- **Fix.** That state ends after 30 consecutive fast samples. The tester's cases now take 0.2 s and 6.2 s.
- **Test.** `dials_become_rare_while_a_peer_does_not_answer` checks the dial rate after 29 and after 30 fast samples.
