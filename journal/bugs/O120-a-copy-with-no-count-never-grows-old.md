# O120: a copy with no count never grows old

This bug is open. An independent tester found this way around the fix for O101.

**How it showed.** A folder was copied just after a restore, or after a killed `up` in which an empty store had caught up. The cluster ran on, and its folder was moved away. The copy ran, an ID got two results, and the newer folder was then refused.

**Cause.** A store that has data and no count is taken to have just been restored, however long ago that was.

**Fix.** None has been tried. A restore should write the user's present count without raising it, since a drill in a copy must not make the live folder old. An empty store should be counted when it starts.

**Test.** `TestACopyThatWasMadeJustAfterARestoreGrowsOld` is expected to fail.
