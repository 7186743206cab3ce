# ZS1. A dead stub was not mended from the bucket

An independent test of the fixes to the stores found this hole in YO4's.

**How it showed.** A store missed a restore that had made other packs, and returned while the bucket was down. The others lost their disks in turn, and copied its stubs. With the bucket back, those results still got 503.

**Cause.** A store asked only its peers for a segment whose pack was missing.

**Fix.** It also looks in the bucket's other packs.

**Test.** `TestAStubThatLeadsNowhereIsMendedFromAnotherPack`.

**Cost.** One listing for each such segment.
