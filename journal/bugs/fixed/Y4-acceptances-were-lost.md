# Signed acceptances were lost in a kill, or could not be read

**How it showed.** A run that was killed while a request was pending left no `acceptances.jsonl`. A 202 of several lines spoiled the file for `audit`, and so did a checkpoint with a signature line of 70 kB.

**Cause.** The file was written only when a run ended, from the bodies as they came. The client did not bound what `audit` bounds.

**Fix.** The client passes each acceptance to `Config.OnAccepted` as soon as it has checked it, before it even asks for the card, as one line that it has encoded itself. `submit` replaces the file at once, and then at most twice a second. It drops a line only once the result is under the saved checkpoint, and never one of an earlier run. `logproof` refuses an inclusion file over 64 KiB, and an acceptance over 8 KiB. A kill can still lose the acceptances of about the last half second, of which the user had not been told. The next run asks for them again. That is no bug: nothing that was confirmed is lost, and a network that disowns such a request gains no more than by never having answered. No client can close that gap, since an answer can always be on its way when the kill comes.

An independent review found that Python, with no folder of `receipts`, deleted the acceptances just when a run had stopped for want of an outcome. The error now carries them.

**Test.** `TestAnAcceptanceIsSavedWhileItsRequestIsPending` and `TestOnlyTheSignedPartOfAnAcceptanceIsKept` in `internal/tool/submit`, and `TestPaddedFilesAreRefused` in `receipt/logproof`. In Python, `test_a_call_with_no_folder_hands_over_the_acceptances_that_were_not_met`.

**Cost.** A run writes up to 10 MB twice a second while 16,384 requests are open. A line now has `tenant`, `id`, `model`, `fingerprint` and `acceptance`. `audit` still takes the body of a 202.
