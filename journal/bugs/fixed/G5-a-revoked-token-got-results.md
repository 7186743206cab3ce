# G5. A revoked token still got results from a call that it had begun

**How it showed.** A `PUT` with `?wait=` and an `infer` answered 200, with the scores, after the same gateway had refused that token. A body that arrived after the revocation was still recorded, and an admin's was still acted on.

**Cause.** The token was checked again only at the end of the waits of `GET` and `POST /v1/receipts`.

**Fix.** It is checked again after every wait, after every body that changes something, and after a version's trial.

**Test.** `TestARevokedTokenGetsNothingFromASubmissionThatWaits` and `TestATokenThatIsRevokedDuringItsBodyChangesNothing`. The two checks of a publication have no test.

**Cost.** A 401 at the end of a wait leaves its request recorded, which the API's page now says.
