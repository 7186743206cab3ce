# DES1. A small segment waits for a large one's copy

**Found by** a review of the design of 0.3.0. It is open.

**How it shows.** A segment of 3 rows took 164 ms alone, and from 283 ms to over 1.3 s behind one of 8,192.

**Cause.** The built-in stores give a segment its place in the chain, and only then copy its body.

**What would cure it.** Copy and hash the body first, as external storage does.

**Test.** `TestASmallSegmentPassesALargeOneThatIsBeingCopied` is marked as expected to fail.
