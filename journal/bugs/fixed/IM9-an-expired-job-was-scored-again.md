# IM9: an expired job was scored again

An independent test of the clients found it.

**How it showed.** `submit --job` was run again after its job had expired, in a folder that had every result.

**Cause.** Each job was sent before the folder was looked at.

**Fix.** CL12's comparison comes first, with the card from the folder's own receipts. A job whose list is whole is not sent, unless `--accept-new-log` says that the network may have lost it.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/ANameThatHasExpired`.

**Cost.** A run that resumes unpacks each list twice.
