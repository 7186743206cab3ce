# ST2. Erased rows stayed in the cold bucket

**Found by** an independent test of the stores.

**How it showed.** The bucket took a pack and went down before it answered. A tenant was erased meanwhile. The pack kept its rows for good.

**Cause.** An upload kept the bucket's fuller copy, and made its stubs from the store's own thin files. So no pass looked at the pack again.

**Fix.** An upload thins what it finds in the bucket, and makes its stubs from what it leaves there. Thinning also lists the bucket, for packs of this log to which no stub leads. A pack that was lost for a while is thinned when it is back.

**Test.** `TestColdTier`, "packs from before an erasure are thinned".

**Cost.** One listing for each hundred segments that are thinned.

**What is left.** Packs that end in a segment which a restore or a go-on has undone were left until [KN11](../KN11-erased-rows-stayed-in-stray-packs-and-twins.md).
