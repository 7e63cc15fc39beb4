# KB98: the same bytes were proved `expired`, `finalized` and `expired`

Two model testers submitted an expired body again after its renewal was paid. It was `finalized` with the renewal's receipt, and `expired` again once that entry had left the index.

For equal content, both clients and the validator accepted any receipt whose retention covered the deadline, even one stamped after it. That case is deleted. The validator then needs an absence certificate, and answers plain `expired`, also where it used to answer `conflict`.
A lookup keeps the later use, and has the certificate beside it.

Test: `an_expired_body_is_answered_beside_a_pending_and_a_paid_renewal`; the checker now reports the old answer. Both testers' scripts pass.
Cost: one attestation for such a submission or lookup. A validator of release 0.3.1 still sends the old answer, which new clients treat as indeterminate.
