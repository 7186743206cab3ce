# TC5. An expired failure stranded its batch's bulk lines

An independent test of the core kept the provers away until a batch's live requests had failed, and those failures had passed the retention. The bulk line in its padding never ended.

**Cause.** The stores refuse a segment with a request that they don't know. The scheduler then forgot the stack, and queued none of its other requests again.

**Fix.** A stack that the stores refuse is given up like one that has no seal, and its open requests are proved again. Its bulk lines begin to age, so that this can't go on for ever. The live requests [no longer fail](../../aging.md) in that scene either.

**Test.** `TestAStackThatTheStoresRefuseIsProvedAgain`.
