# WEB4. A refused file stayed as the verifier's request

**Found by** an independent test of the two pages.

**How it showed.** A gateway's error, saved as `claim.receipt`, got "Now add the receipt", and then had the next good receipt rejected. So did `results.jsonl`, and the first of two request files that were refused.

**Cause.** The page took any JSON for a request, and kept a request before it had counted the files.

**Fix.** A file named `.receipt` is checked as a receipt, `results.jsonl` is refused as a list, and neither of two request files is kept. A CSV still counts as the request until it is removed. Whoever adds one means it to be checked, so the card must not turn green without it.

**Test.** `TestTheVerifierPageKeepsNoRefusedFileAsTheRequest` failed before the fix, at its first case.

**Cost.** None.
