# FM1. Python published 0.2.0's version in silence

**Found by** an independent test of the first fix of [ZM1](ZM1-a-version-of-the-last-release-cannot-be-published-again.md).

**How it showed.** `publish()` of a file that 0.2.0 misread gave that version, with no warning and no way to correct it.

**Cause.** The warning went only to standard error, which Python discards.

**Fix.** It is in the command's JSON too. Python warns with it, and takes `corrected=`.

**Test.** `TestAVersionOfTheEarlierReleaseIsPublishedAgain` checks the JSON.

**Cost.** None.
