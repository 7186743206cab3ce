# ACC7. A malformed manifest exhausted a gateway

**Found by** an independent test of 0.3.0's API.

**How it showed.** A manifest of 48 MiB of empty plans took a gateway to 3 GiB.

**Cause.** The gateway parsed every plan before it looked at any.

**Fix.** It now hashes the plans as they pass, and keeps only the card. See [ACC8](ACC8-a-malformed-manifest-killed-every-scheduler.md). The finder's script now peaks at 179 MiB.

**Test.** `TestNoFalseManifestIsPublishedOrHarmsANode`, which failed before.

**Cost.** None.
