# WS6. An old disk that returned in a pact kept retired weights

**Found by** an independent test of the fixes to the stores.

**How it showed.** As [HS3](HS3-an-old-disk-kept-retired-weights.md) did, if the third store was away when the disk returned.

**Cause.** A store then enters the present history in a round, and does not join it. Only joining set the files aside.

**Fix.** A round does so too, by the best log's list, for any store of another history than that log's.

**Test.** `TestAStoreThatWasLeftOutSetsAsideTheModelFilesThatTheClusterLacks`.

**Cost.** None.
