# SA1. A segment that came after an erasure was never thinned

**Found by** reading the code behind [ST2](ST2-erased-rows-stayed-in-the-cold-bucket.md).

**How it showed.** A segment with an erased tenant's encrypted rows was committed after a store's pass for that erasure. The rows stayed. So would those of a segment that a store fetched from a peer with an old disk.

**Cause.** Only a cursor said what had been thinned, and nothing ever went back.

**Fix.** Every fetch is thinned. Any segment that the index or the scrub finds too full is thinned again.

**Test.** `TestASegmentThatComesAfterAnErasureIsThinnedToo`.

**Cost.** Once a tenant has been erased, the scrub parses each segment's list.
