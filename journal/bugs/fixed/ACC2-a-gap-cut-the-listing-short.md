# ACC2. A gap cut the listing short, or never let it end

**Found by** an independent test of the API.

**How it showed.** Beside a given-up segment the listing said that it was complete and lacked results, or repeated one empty page for ever. A segment that expired during a call did the first of those too.

**Cause.** A skipped segment used up the one spare position by which a page learnt of more, and left the cursor where it was.

**Fix.** A page takes positions until it is full or they end, and a gap is a segment with no rows.

**Test.** `TestEveryCallAgreesOnWhatIsGone` covers it. Before the fixes it failed at its first check of a loss, so it was not seen to fail for each bug alone.
