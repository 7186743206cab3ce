# ACC1. A stalled upload stopped every publication at its gateway

**Found by** an independent test of 0.3.0's API.

**How it showed.** An owner's link went silent during `model publish`. An admin's publication then hung for 30 minutes, even after the owner was revoked.

**Cause.** The gateway and the sealer each read an upload while they held their only turn to publish. The gateway gave the whole body 30 minutes, which was also too little for 32 GiB on a thin link.

**Fix.** No shared turn is held while an upload is read. Each token has a turn of its own, and a sealer takes its turn once it has the whole file. The body gets 20 s for each 64 KiB, as others do, and its token is checked at each read.

**Test.** `TestAStalledUploadHoldsUpOnlyItself`. On the old code it was still waiting when its run was ended, after 150 s.

**Cost.** Uploads that arrive together wait on the sealer's disk.
