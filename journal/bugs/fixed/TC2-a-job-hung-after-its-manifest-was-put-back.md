# TC2. A job hung after its manifest was put back

An independent test of the core removed an inactive version's manifest for a few seconds while the scheduler started. Its job never ended.

**Cause.** A manifest was read again only for loaded requests, and a job's lines are not loaded without it.

**Fix.** It is read again for open jobs too.

**Test.** `TestAJobIsServedOnceItsManifestIsBack`.
