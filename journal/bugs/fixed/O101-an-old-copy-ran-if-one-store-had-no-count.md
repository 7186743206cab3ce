# O101: an old copy ran if one store had no count

An independent tester found this way around the fix for S80.

**How it showed.** A copy ran if it was made after a first `up` that was killed, or if one of its stores was empty. An ID got two results, and the newer folder was then refused.

**Cause.** The first start was not counted, and one store with no count cleared the whole folder.

**Fix.** The first start is counted, and a folder is refused if the stores that have a count are all behind, unless one has been restored. [O120](O120-a-copy-with-no-count-never-grows-old.md) has since replaced that exception.

**Test.** `TestACopyFromAKilledFirstRunIsOldThoughOneOfItsStoresIsEmpty`.

**Cost.** None.
