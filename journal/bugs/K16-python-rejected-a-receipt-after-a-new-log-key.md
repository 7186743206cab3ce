# K16. The Python verifier rejected a true receipt after the log's key was replaced

**How it showed.** With `--log-key NEW,OLD`, as the operator hands the keys out, Go accepted a receipt that `verify_claim.py` rejected as malformed.

**Cause.** The script took one key.

**Fix.** It takes the same list as Go does, and refuses the same lists: keys of two logs, or one key twice. It prints `retired_key` if the first key has not signed, so that it does not repeat U6.

**Test.** `TestChangedInclusionFiles` in `test/reference`.

**Cost.** None.
