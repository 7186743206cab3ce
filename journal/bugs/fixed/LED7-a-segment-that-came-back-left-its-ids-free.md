# LED7. A segment that was put back left its IDs free

**Found by** an independent test of other tests' leads.

**How it showed.** A segment was given up with its IDs, and put back. Its request still got 404, another claim got its ID, and `fsck` and `audit` then failed.

**Cause.** Each index had passed the segment as a stub with no IDs, and never read the file.

**Fix.** Each store looks out for such segments, on its own disk and on the others', and enters the IDs that have not been used again. `fsck` and `audit` excuse the others, and a gateway asks the index whose they are.

**Test.** `TestASegmentThatComesBackSpendsTheIDsThatAreStillFree` failed before the fix. `TestAnIDThatALossHasFreedMayHaveALaterOutcome` has the audit's rule.

**Cost.** While any such segment is missing, each store asks the others for up to 16 of them a second. An ID is free until the stores have found the file.
