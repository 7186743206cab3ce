# S51: a receipt with no inclusion hid the model's name

An independent tester found this bug in the fix for A83.

**How it showed.** A job kept receipts with no log key. It was run again into the same folder, with the key and another `--name`. The honest 409 stopped it, with "the folder's evidence is in doubt".

**Cause.** Neither a receipt nor the log holds the model's name, so the job could not tell an honest conflict from a gateway that disowns a result.

**The fix that fell short.** The name was taken from the file of results. A folder with receipts and no such file still stopped the job.

**Fix.** The refusal is no longer what is judged. The job asks for the result's inclusion, and if the log holds it, the request has that result, as it would have had if the first run had had the key. If the log does not, the evidence is in doubt.

**Tests.** `TestAnotherNameIsNoFalseAlarmBesideAReceiptWithNoInclusion` and `TestNoRefusalTakesBackAResult`. The latter demanded a stop even when the log held the result. It now demands the stop when the log lacks it, and the verified result when the log has it.

**Cost.** Three more calls for each such request.
