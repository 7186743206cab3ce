# ACC8. One malformed manifest killed every scheduler

**Found by** an independent test of 0.3.0's API.

**How it showed.** A model's owner uploaded a true file, with a manifest in which one list was an item short. Two schedulers exited 79 times in 40 s.

**Cause.** The plans and keys of an upload were stored as they came, and every role indexed by them.

**Fix.** A sealer compiles each upload itself, from the file and the card's choice of cuts, and refuses it unless the card is the same. The stores get the sealer's manifest. Nothing parses the uploader's plans.
A version whose manifest is stored already is not compiled again. If 0.3.0 stored false plans, the scheduler finds that while it reads them, and only that version waits.

We weighed a cheaper design, in which the sealer derives only the plans, and a key is checked when a prover first disputes it. It needs a second kind of dispute, and lets a false key be published.

**Tests.** `TestNoFalseManifestIsPublishedOrHarmsANode` sends seeded mutations to real processes, and `TestAStoredManifestWithFalsePlansStopsNoOtherVersion` is for the old ones. Both failed before.

**Cost.** Each new version is compiled twice. On four crowded cores that added 3 core-seconds for a tiny model, and 141 for the 60M model in 64 slices. A sealer holds back each step for up to 250 ms while it makes a seal.
What that does to in-line waits during a publication has not been measured. A slice whose key would not fit in the sealer's heap is refused, with the remedy.

**Left.** A false key that 0.3.0 stored can still get provers blamed: see [ACC9](../ACC9-a-false-key-got-honest-provers-banned.md).
