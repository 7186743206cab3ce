# K16. The Python verifier rejected a true receipt after the log's key was replaced

**How it showed.** With `--log-key NEW,OLD`, as the operator hands the keys out, Go accepted a receipt that `verify_claim.py` rejected as malformed.

**Cause.** The script took one key.

**Fix.** It takes the same list as Go does, and refuses the same lists: keys of two logs, or one key twice. It prints `retired_key` if the first key has not signed, so that it does not repeat U6.

An independent review found that the first fix wrote the check of the signature in a form that `make mutate` could not read, so that it stopped before it tried any check.

**Test.** `TestChangedInclusionFiles` in `test/reference`, and `TestThePythonVerifiersChecksCanBeListed` in `test/mutate`.

**Cost.** None.
