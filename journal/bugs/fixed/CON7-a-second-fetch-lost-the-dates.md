# CON7. A second `fetch` lost the witnesses' dates

**Found by** an independent test of the clients, in stage 1.

**How it showed.** A job with failed lines was fetched again after the log's key had been replaced. Its receipts then had only today's date.

**Cause.** Such a job's list is written again, with inclusion files that have new signatures and so new names. Dates were found by that name. A run with no key wrote lines with no inclusion file at all.

**Fix.** A receipt gets the dates of every file that the folder has of its entry in the log, so a folder that 0.3.0 has harmed in that way is mended too. A line with no inclusion file keeps that of the line which it replaces.

**Test.** `TestADateOutlastsTheLogsKey`, `TestAListThatIsWrittenAgainKeepsItsInclusionFiles` and `TestARunWithNoKeyMendsAReceiptAndKeepsItsInclusionFile`.

**Cost.** `extract --inclusion` and `audit --witness` read each batch's small inclusion file once. That was not measured.
