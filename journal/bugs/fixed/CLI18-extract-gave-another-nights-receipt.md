# CLI18. Beside a damaged list, `extract` gave another night's receipt

**Found by** an independent test of the clients.

**How it showed.** A claim was scored on two nights, and one night's list was cut short. `extract` gave the other night's receipt, and said nothing.

**Cause.** `FindReceipt` dropped the error of an unreadable list once it had any entry.

**Fix.** It returns that error, unless it was given the whole ID.

**Test.** `TestAnExaminerTiesAFolderToItsClaims`.

**Cost.** None.
