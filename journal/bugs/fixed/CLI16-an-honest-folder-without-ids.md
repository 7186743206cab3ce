# CLI16. An honest folder with no IDs failed its audit

**Found by** an independent test of the clients.

**How it showed.** `audit --claims` had a problem for each result of a plain `submit` of a table with no IDs.

**Cause.** Those results are named `SERIES-N`, and the rows only `N`.

**Fix.** Results and rows meet by `N`, and the input commitment decides.

**Test.** `TestAnExaminerTiesAFolderToItsClaims`.

**Cost.** None.
