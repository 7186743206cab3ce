# KNO28. A misspelt setting was ignored

**Found by** a reading of what the pages of 0.3.0 admit.

**How it showed.** With `retension` in `node.json` a node started, and nothing expired.

**Cause.** The file's reader passed over unknown fields, so that it could read other releases' files.

**Fix.** `cluster.LoadOwnConfig` refuses an unknown field, at any depth, and names it. No release has dropped a field, and all 61 such files of the recorded clusters of 0.1.0, 0.2.1 and 0.3.0 load.

**Test.** `TestAMisspeltSettingIsRefusedByName` failed before the fix.

**Cost.** A field that somebody has added as a comment must be deleted. A node refuses a later release's new setting, where it would have ignored it.
