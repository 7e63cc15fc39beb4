# KB85: failed HTTP/2 requests stayed charged

A model tester retried submissions while a validator caught up. Afterwards the idle client had 171 MiB charged, at 32 MiB of resident memory, and got 429 until it reconnected.

Every failed POST counted as a stream that the HTTP/2 library had reset and remembered, and the count never fell. The library resets only a stream whose body has not ended, and forgets it after 5 s.
Now a body counts if it is dropped before its end has arrived, and the charge is the peak within 5 s, since the library's tables keep their size.
Sending GOAWAY after many resets was rejected, because it would make overloaded clients reconnect.

Tests: `failed_requests_whose_bodies_have_arrived_stay_uncharged` and `only_the_reset_streams_that_were_remembered_together_stay_charged`. Each fails without its half. The tester's script passes. No cost was seen.
