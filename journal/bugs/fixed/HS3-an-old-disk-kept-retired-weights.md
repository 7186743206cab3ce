# HS3. An old disk kept a retired version's weights

**Found by** the [random histories](../../histories.md), in their search of the raw bytes.

**How it showed.** A version was retired, and a later backup was restored. A store then returned with a disk from before the retirement. It kept those weights for good. With 0.2.0, a disk of 0.1.0 kept a model in the clear in the same way.

**Cause.** A store deletes only the files that the state lists as dropped, and a backup does not carry that list. Nor would the list name a version that only the undone history had published.

**Fix.** A store that joins another history moves every model file that this does not name to `data/set-aside/`, as it does segments. It goes by a list that a quorum has just confirmed.

**Test.** `TestAStoreThatWasLeftOutSetsAsideTheModelFilesThatTheClusterLacks`.

**Cost.** None.
