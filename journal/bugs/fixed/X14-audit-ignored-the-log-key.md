# X14. `audit FOLDER` ignored `--log-key`

**How it showed.** Receipts that `prove` had made with no cluster passed an audit under a cluster's log key.

**Cause.** The key was read only for `--checkpoint` and `--acceptances`, and was not refused without them. That was so for an archive too.

**Fix.** `audit` refuses a key that would check nothing, and names `verify` as the way to check an inclusion file.

**Test.** `TestUsers/AuditAFolder`.

**Cost.** Such a command line now exits 2.
