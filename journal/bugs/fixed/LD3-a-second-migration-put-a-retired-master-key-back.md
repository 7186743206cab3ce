# LD3. A second migration put a retired master key back

An independent test of earlier leads found this.

**How it showed.** `store migrate --master-key`, run again after that key was replaced, made it the only key.

**Cause.** The migration added the given key whenever the cluster had another.

**Fix.** It refuses if the cluster has any other master key.

**Test.** `TestABackupFromBeforeTheMasterKeyIsRestoredApart`, in `test/storage`.

**Cost.** A script that repeats the flag must drop it once the key is replaced.
