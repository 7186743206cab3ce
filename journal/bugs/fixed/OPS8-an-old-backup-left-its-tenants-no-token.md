# OPS8. A backup of 0.2.1 left its tenants no token, and `restore` said otherwise

**Found by** an independent test of 0.3.0's tools for operators.

**How it showed.** `restore --keep-tokens` with no old folder said that it took the tenants' tokens. Each got 401.

**Cause.** Such a backup does not have the tokens that its cluster was laid out with. Only the old folder does.

**Fix.** Nothing can bring those back, so `restore` now says that they are missing, and how to give the tenants new ones.

**Test.** `TestABackupOfAnEarlierReleaseNeedsItsFolderForItsFirstTokens`. The finder's script failed before, and passes.

**Cost.** None.
