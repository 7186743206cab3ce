# DES4. A refused group of failures was never stored again

**Found by** a review of the design of 0.3.0.

**How it showed.** It was found by reading. If one of up to 8,192 failures was of a request that was no longer open, as after a job was given up, the others stayed open until the next election.

**Cause.** The stores refuse a whole segment for one such outcome. The recorder dropped the group, and the planner lists a failure only once.

**Fix.** The recorder halves a refused group, down to one job or one lone request. A job's lines stay together, since a job is given up or expires as a whole.

**Test.** `TestAStaleFailureKeepsNoOtherFromBeingStored` failed before the fix.

**Cost.** A few more calls for each stale job or request, and none otherwise.
