# CON8. `date` passed a folder that it could not date

**Found by** an independent test of the clients, in stage 1.

**How it showed.** Half of a folder had been sent with no `--log-key`. `date` exited 0, and those receipts had no date.

**Cause.** It walked the inclusion files, and never the receipts.

**Fix.** It counts the receipts that have none, says how to get them, and exits 1.

**Test.** The step `dates` of `test/operating`.

**Cost.** `date` reads the folder's lists.
