# UL13: a refusal replaced the only scores

A second independent test of the clients found it.

**How it showed.** With `--no-receipts` and no log's key, the same command after an expiry and a switch left only errors in the results.

**Cause.** An old score was guarded only by a run that had the key.

**Fix.** A refusal replaces no score, with or without it, unless `--accept-new-log` is given.

**Test.** `TestWithNoKeyARefusalStillReplacesNoScore`.

**Cost.** None.
