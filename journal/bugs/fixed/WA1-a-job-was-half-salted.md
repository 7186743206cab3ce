# WA1. A job was half salted

An independent test of the fixes to access found this. No release had it.

**How it showed.** A job with no salts was being uploaded as the last gateway was upgraded. The same bytes then got 409.

**Cause.** Each line asked whether salts had begun.

**Fix.** An upload asks once.

**Test.** `TestAJobThatIsUploadedAsAnUpgradeEndsMayBeSentAgain`, in `internal/role/gateway`.

**Cost.** None.
