# S54: a signed failure took back a result

We found this bug while fixing S51.

**How it showed.** A job got a result with no log key, and was run again with the key. The operator accepted the request anew and logged it as failed. `submit` replaced the score in the file of results with "the request was accepted, and failed", and reported an ordinary refusal.

**Cause.** The fix for A83 doubted only the answer to a submission, and not the answer to the wait. The first run had kept no checkpoint that would have shown the fork.

**Fix.** One rule covers both answers: with the log's key, nothing that the network says takes the place of a result in the folder or in the file of results, unless `--accept-new-log` is given.

**Test.** `TestNoSignedFailureTakesBackAResult`.

**Cost.** None.
