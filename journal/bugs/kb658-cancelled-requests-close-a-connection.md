# KB658: cancelled requests closed a hub's HTTP/2 connection

Found by a model tester. The gateway had h2's default of 20 streams that are reset before they are accepted. The limit is now that on open streams, as in the API.

**Test.** `test_cancelled_requests_leave_an_http2_connection_open`. No cost.
