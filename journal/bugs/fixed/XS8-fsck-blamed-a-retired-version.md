# XS8. On PostgreSQL, a retired version could still count as damaged

A search for more of [UO3](UO3-fsck-after-a-retirement-ended-redundant.md)'s kind found it.

**How it showed.** `fsck` reported lost weights if their version was retired while it ran. And a retired version's damaged manifest, which `fsck` rightly passes, ended `redundant` for good.

**Cause.** `fsck` judged by the catalog that it had read at the start. Only an absent file was asked whether any version needs it.

**Fix.** `fsck` reads the catalog again before it blames a version. A damaged file too counts only if it is needed.

**Test.** `TestFsckPassesAVersionThatIsRetiredMeanwhile` and `TestARetiredVersionHasLostNothingButItsCard`.

**Cost.** None.
