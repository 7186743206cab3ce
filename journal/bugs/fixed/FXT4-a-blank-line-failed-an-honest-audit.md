# FXT4. A blank line failed the audit of an honest folder

**Found by** an independent test of the fixes to tables.

**How it showed.** `prove` was given requests in JSON with no IDs, and blank lines among them. `audit --claims` with that file exited 1.

**Cause.** `prove` numbers such requests by their lines, and `submit` and the audit by their count.

**Fix.** The audit goes by lines unless some result has an ID that `submit` may have numbered. Changing `prove` would have renamed its receipts.

**Test.** `TestOneTableIsOneClaimByEveryWayIn`. Only the finder's script was seen to fail before the fix.

**Cost.** Such receipts of `prove` must be audited apart from those of `submit`.
