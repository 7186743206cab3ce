# KNO25. No store can join past 650,000 files of versions

**Found by** a reading of what the pages of 0.3.0 admit. It is open.

**How it shows.** Nobody has run it at that size. Each retired version keeps one file, and the others have one for every 4 MiB.

**Cause.** A joining store asks for the whole inventory in one call of at most 64 MiB.

**What would cure it.** Send it in pages.

**Test.** `TestAStoreCanJoinBesideAMillionVersions` is marked as expected to fail. It computes the size, and starts no store. The ID's other half is [fixed](fixed/KNO25-giving-up-timed-out-on-a-large-index.md).
