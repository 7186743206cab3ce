# FS1. One lost notice of expiry stopped all deletion

An independent test of [ZA2's fix](ZA2-results-age-while-a-cold-bucket-denies-them.md) found it.

**How it showed.** The bucket lost the segment with the last notice of expiry, and the operator gave it up. Old results then answered 404, but no key was destroyed and no body thinned, and `status` said nothing.

**Cause.** Before it destroys keys, the keeper read that segment to see whether it was still a notice, and stopped at the error. Three more of its reads had the same fault.

**Fix.** The keeper needs no body that is lost. It finds notices by their headings, and takes a lost segment for one that has outcomes. If the next heading is lost too, it destroys only the keys from before the last expired segment.

**Test.** `TestNoLostSegmentKeepsAKeyForGood`.

**Cost.** None.
