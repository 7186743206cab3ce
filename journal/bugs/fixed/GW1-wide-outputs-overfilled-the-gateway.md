# GW1. A model with many outputs overfilled the gateway

**Found by** an independent test of the gateway.

**How it showed.** With 16,000 outputs, a gateway took 2,154 MiB after 65,152 results, while its cache of segments counted 115 MiB.

**Cause.** A segment's size left out its sections, which have the outputs. It also left out the tree of a batch that is mostly padding.

**Fix.** `body.Body` gives its own size, with each section as it is stored and as it is decrypted.

**Test.** `TestSizeBoundsTheLiveHeap` compares that with the heap, for narrow and wide outputs and for a batch of padding.

**Cost.** The cache holds fewer segments of such models.
