# UL14: a waiting run sent expired claims again

A second independent test of the clients found it.

**How it showed.** A run waited for a shared folder that had all of its receipts. Its expired claims were scored and counted again.

**Cause.** It sent ahead without looking at the folder.

**Fix.** It leaves out what the folder has.

**Test.** `TestARunThatWaitsForItsFolderSendsNothingThatIsThere`.

**Cost.** None.
