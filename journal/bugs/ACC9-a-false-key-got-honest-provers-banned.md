# ACC9. A false key in a manifest got honest provers banned

**Found by** an independent test of 0.3.0's API.

**How it showed.** An owner published a manifest with a wrong key for one size of batch. One job of that size had all three honest provers banned, again and again.

**Cause.** The scheduler checks each proof against the manifest's key, and blames the prover. Nothing had checked the key.

**Fix.** A sealer makes every key of an upload itself: see [ACC8](fixed/ACC8-a-malformed-manifest-killed-every-scheduler.md). The finder's script passes.

**Test.** `TestNoFalseManifestIsPublishedOrHarmsANode`, which failed before.

**Still open**, for a false key that an earlier release has stored. Its version must be retired. The cure is for a sealer to make the key in dispute before anybody is banned.
`TestAStoredFalseKeyGetsNoProverBanned` shows it.
