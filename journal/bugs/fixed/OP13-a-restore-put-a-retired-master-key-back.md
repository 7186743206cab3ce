# OP13. A restore on several hosts put a retired master key back

An independent test of the operator's tools found this.

**How it showed.** `restore` advised giving the cluster the backup's key. `keys retire` then retired the good key, and the stolen one read all later results.

**Cause.** Stores that are restored apart must get one keyring, and the only way offered was to make the old key the newest.

**Fix.** The operator's folder puts the backup's keyring under the present key once, in a new generation, and `cluster.json` carries that to each host. No node gets the old key. Keys that only read, on every node, would have spread it again. `cluster.json` also has each retired key's fingerprint, and `keys replace` and `init --from` refuse those.

**Test.** `TestABackupFromBeforeTheMasterKeyIsRestoredApart`, in `test/storage`.

**Cost.** A key that 0.2.0 retired has no fingerprint, and is not refused.
