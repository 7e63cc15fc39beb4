# KB946: after a halt, resends kept every answer `PDNG`

- **Found by** a model tester. Two gateways took 2,000 payments a second with three claims each, on three cores with their validators. The hub waited 3 s and resent an open message a second later. After a halt of 15 s, almost no payment got a final status while the load lasted. Release 0.5.0 recovered within 5 s.
- **Cause.** Each resend outlived its request as a copy of the work: three claims, and then the body. The copies lengthened the queue beyond the request's timeout, which caused further resends.
- **Fix.** Work that outlasts its request is listed by id and by a hash of the transaction's text. A resend waits for that work, submits nothing and keeps no memory after its answer. The last 50,000 to 100,000 such settlements are kept, for a resend that comes after the work has ended. A respelled resend takes the full path, and so does the first that reaches another gateway.
- **Test.** `test_resends_of_an_open_payment_share_its_work`. The tester's script had 200,000 `ACSC`, and its median was 0.4 s again 5 s after the halt.
- **Cost.** One hash of each transaction, and at most 30 MB. A resend can get the `AB03` of its first request instead of `DS02`.
- **Not tried.** A lookup of the own id before the claims would cost every first request too.
