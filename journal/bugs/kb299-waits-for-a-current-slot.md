# KB299: two new waits for a current slot (open)

- **Found by** a model tester, as regressions of KB236 and KB91. The answers are right.
- **Symptoms.** In a halt of protocol version 1, `transfer submit` of a paid row and `statement` took 60 s instead of 0.1 s. With one of two validators paused and the bank's clock 20 s ahead, a submission took 25 s instead of 7 s.
- **Causes.** `select_payable_rows` confirms the protocol version before its checks, which need the proof of a switch. A lookup with at most `f` answers waits for a slot that is stamped after the client's clock.
- **Not fixed.** Both fixes stay, since failed submissions without a fault and a false `unknown` are worse. No test shows the waits.
