# FXT5. Lists could not go to a version of one length and one of any

**Found by** an independent test of the fixes to tables.

**How it showed.** With both pinned, Python refused plain lists that both take. 0.3.0 scored them, and an array still passed.

**Cause.** The fix of [TXT10](TXT10-the-same-call-was-a-conflict.md) compared how each version's claims are held, and not the claims.

**Fix.** They are compared claim by claim.

**Test.** `test_claims_go_only_to_the_versions_that_read_them_alike`, which failed before the fix.

**Cost.** None.
