# CON5. The audit passed scores that were turned into refusals

**Found by** an independent test of the clients, in stage 1.

**How it showed.** The five highest scores of a table were turned into "the request does not fit the model", and the table was put into the folder. The audit listed it as compared, and said nothing.

**Cause.** A refused request's ID may honestly have a receipt, from another run. So the audit skipped such rows, and only a file's outline guarded them.

**Fix.** Such a row is always counted and named. In a file with no outline it fails the audit, as [a lost row](LED15-an-old-folder-that-lost-its-last-rows.md) does.

**Test.** `TestAnAuditHoldsEachFileOfScoresToTheReceipts`, which no longer excuses any edit of a file with no outline.

**Cost.** An honest file with no outline and a conflict needs `--allow-unchecked`. Whoever rewrites the outline too gets exit 0, with those rows named in the report.
