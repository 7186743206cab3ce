# WEB3. A marked result had a green card

**Found by** an independent test of 0.3.0's pages, in Chromium.

**How it showed.** A receipt that was marked, or whose output was NaN, got the same green "Verified" as any other.

**Cause.** Only a retired key changed a true receipt's tone.

**Fix.** Such a verdict warns, under the heading "Verified, but the result may mean nothing". Its kind is unchanged, so programs that check receipts go on as before.

**Test.** `TestAResultThatMayMeanNothingIsNotGreen`, which failed before.

**Cost.** None.
