# A67: a corrected claim raised the alarm against an honest operator

An independent tester found this bug at dfa11fa.

**How it showed.** A table was scored with the log's key and `--no-receipts`. One value was corrected and the command run again. The whole job stopped with "the folder's evidence is in doubt".

**Cause.** The file of results did not say which values an ID had been scored for, so an honest 409 looked like a result being taken back.

**Fix.** Each result has its request's fingerprint. At first only some had, which an independent tester broke (A83). A refusal of another request than that ends only its own claim.

**Test.** `TestACorrectedClaimIsOnlyAConflict`.

**Cost.** Those lines are 80 bytes longer. With `--no-salt` a fingerprint confirms a guess of its claim, as a receipt would. The corrected claim's line then had the conflict, in place of the old values' score, until YL2.
