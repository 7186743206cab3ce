# Q1. An expired segment failed every audit

**How it showed.** `test/promises/together.py` ended with "segment 44 does not follow segment 43: one of them was altered". Audits failed on both kinds of storage, from inside and outside, though `fsck` passed. Nothing had been altered.

**Cause.** An audit encodes each segment again, so that the hash vouches for all that it has read. A body lists its outcomes in runs, and each job begins a new one. Expiry deletes the jobs' names.
So if one tenant had two jobs there, or a job and a lone request, of one version and class, their runs became one, and the hash changed. The earlier tests of retention had no such segment.

**Fix.** A segment that has expired remembers where its runs began. No stored byte changes. Taking the hash from the stored bytes would also do, but a gateway encodes the segment again for an outside audit.

**Test.** `TestAThinnedSegmentIsEncodedAsItWas`.
