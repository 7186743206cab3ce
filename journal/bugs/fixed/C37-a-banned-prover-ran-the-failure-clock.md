# C37: a banned prover ran the failure clock through an outage

An independent tester found this bug in the fix for P3.

**How it showed.** One prover of two was banned, and the honest one was paused for 28 s. Under a deadline of 10 s, all six accepted requests failed.

**Cause.** A banned prover gets tasks if there is no other, and so counted as one that could take the request.

**Fix.** It no longer counts. One that is only resting still does: a request that no prover can prove makes them all rest, and must fail at twice the deadline. That was not enough (P17).

**Test.** `TestTimeWithOnlyABannedProverDoesNotCountTowardsFailure`.

**Cost.** Beside only cheats, a request may stay open for forty deadlines.
