# FM2. A mend activated a retired version

**Found by** an independent test of the first fix of [ZM1](ZM1-a-version-of-the-last-release-cannot-be-published-again.md).

**How it showed.** Once the corrected version had been retired, the original command with `--activate` brought it back and switched to it.

**Cause.** The corrected version was preferred if the name had ever had it.

**Fix.** The active version comes first, then a live one, then a retired one.

**Test.** `TestAVersionOfTheEarlierReleaseIsPublishedAgain`.

**Cost.** None.
