# SA18. A grant outgrew its reply

We found this by [going through all that grows](../../what-grows.md). With about 4,000 versions in use, no gateway could have read its grant, so every lone request would have been busy.

**Cause.** A grant has 253 bytes for each version, and its reply had the default limit of 1 MiB.

**Fix.** The limit is 64 MiB.

**Test.** `TestAGrantForTenVersionsOfEachTenantFitsItsReply`. No real cluster was run with so many.

**Cost.** None.
