# DES1. A small segment waited for a large one's copy

**Found by** a review of the design of 0.3.0.

**How it showed.** A segment of 3 rows took 164 ms alone, and from 283 ms to over 1.3 s behind one of 8,192.

**Cause.** The built-in stores gave a segment its place in the chain, and only then copied its body. On either kind of storage, the chain hashed a segment's leaves under its lock.

**Fix.** The chain hashes before it takes its lock. A large body is sent ahead into the other stores' memory, and only its header follows once it has a place. What counts as a copy has not changed.

**Test.** `TestASmallSegmentPassesALargeOneThatIsBeingCopied`.

**Cost.** A segment of the ordinary lane with over 256 KiB takes a third round trip. A store keeps up to 64 MiB of such bodies, or one that is larger.
