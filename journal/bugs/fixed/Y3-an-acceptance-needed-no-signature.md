# The operator never had to sign an acceptance

**How it showed.** A gateway answered each `PUT` with 200 and no acceptance. With the log's key, `Submit` still said that the request was accepted. The operator could then drop it, and no audit showed that.

**Cause.** The client checked the signature only of a 202, and took any other success for a request that had its outcome.

**Fix.** With a key, any other success is believed only once the outcome has been fetched and shown to be in the log. "Pending" is then a refusal. The submission keeps that outcome, so `Wait` fetches nothing again.

**Test.** `TestASubmissionSucceedsOnlyIfTheOperatorHasSignedForIt` in `client`.

**Cost.** `Submit` of a request that has its outcome takes as long as `Score`, and its `Submission` holds the result.
