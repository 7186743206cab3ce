# TO7. After a go-on on an empty database, no outside audit passed

An independent test of the operator's tools found it.

**How it showed.** The results were back, but their cards got 404, so `audit --gateway` failed. A version of 0.1.0 could never be published again, and no version's weights could be retired.

**Cause.** A card is served only for a published version, and the go-on left the catalog empty.

**Fix.** A go-on or a restore publishes each version that only the bucket knows, under the names stored beside its card. One with no weights is retired. None is activated. The schedulers copy the restrictions to the bucket when they start, so a model that was private under 0.2.0 stays so.

**Test.** `TestGoOnPublishesTheBucketsVersionsAgain` and `TestTheBucketGetsTheRestrictionsThatItLacks`.

**Cost.** The versions lose their order. One that was retired under only some of its names comes back under all.
