# S51: a receipt with no inclusion hid the model's name

An independent tester found this bug in the fix for A83.

**How it showed.** A job kept receipts with no log key. It was run again into the same folder, with the key and another `--name`. The honest 409 stopped it, with "the folder's evidence is in doubt".

**Cause.** The note that the folder has a receipt replaced the one from the file of results, which has the name and the fingerprint.

**Fix.** The note from the file of results is kept.

**Test.** `TestAnotherNameIsOnlyAConflictBesideAReceiptWithNoInclusion`.

**Cost.** None. A receipt does not hold the model's name, so one with no line in the results still makes such a job stop.
