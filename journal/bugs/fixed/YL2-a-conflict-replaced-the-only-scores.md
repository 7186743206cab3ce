# YL2: a conflict replaced the only scores

An independent test of the clients found it.

**How it showed.** 0.2.0's `submit --no-receipts` scored a Parquet file with nulls. This release reads those otherwise, so the same command left 8 of 12 scores. With `--no-salt` added by mistake, none was left.

**Cause.** Scores were guarded only on some paths, and only if the request was the same. A moved pin beside a receipt, another request's receipt and `--accept-new-log` also let an error replace one. So could another claim's score, once the ID had expired.

**Fix.** A score gives way only to the same request's score. `record`, through which every ending passes, stops the run at an error for an ID that has one. A changed request under such an ID is not sent. Jobs lose their exception for `--accept-new-log`.
Keeping the old line and going on was rejected: the file would then give a changed claim the old values' score.

**Test.** `TestOnlyTheSameRequestsScoreReplacesAScore`. `TestACorrectedClaimIsOnlyAConflict` required the loss. It now requires the stop, with no alarm, and then the lone conflict in another file.

**Cost.** After a scored claim has been corrected, the run needs another `--results`, as it does after one has been removed.
