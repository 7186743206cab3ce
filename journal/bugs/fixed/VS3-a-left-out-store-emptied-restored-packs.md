# VS3. A store that a restore had left out emptied the restored packs

**Found by** an independent test of the fix of [ST2](ST2-erased-rows-stayed-in-the-cold-bucket.md), which caused it. No release had it.

**How it showed.** A restore undid an expiry while one store was paused. That store woke, and the restored results in the cold bucket were gone. `status` said redundant.

**Cause.** A store now thins any pack that it finds too full. It went by its own keyring, and never asked whether that was still the cluster's. A gap that no peer could fill did not show in `status`.

**Fix.** Between reading a pack and writing it, a store has a majority confirm its incarnation. `status` names a segment that is too thin everywhere, and does not say redundant.

**Test.** `TestColdTier`, "a store that was left out thins no pack" and "a pack that is too thin is reported".

**Cost.** One small call to each store for each pack that is written. A store that is cut off moves nothing.

**What is left.** A write that was already on its way when the store was paused can still land after the restore, as in 0.2.0. That is why a store which `--without` names must be switched off.
