# CON4. `salt` denied a claim that `extract` had found

**Found by** an independent test of the clients, in stage 1.

**How it showed.** For a job's line, `extract` took the claim's own ID, and `salt` then said that no claim was the receipt's.

**Cause.** It derived the salt from its argument, and the salt is of the whole ID.

**Fix.** With `--receipt` it takes the job's name from there. With no receipt, as in Python's `salt`, it still needs the whole ID.

**Test.** `TestAnExaminerTiesAFolderToItsClaims`.

**Cost.** None.
