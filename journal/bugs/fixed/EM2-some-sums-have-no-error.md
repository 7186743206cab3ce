# EM2. Some sums before a jump have no error, or too small a one

**Found by** the fix of [ZM2](ZM2-trees-after-two-projections.md), and an independent test of it.

**How it showed.** Requests that bisection had brought beside a threshold were on its other side than in ONNX Runtime, with no mark. [GM2](GM2-neighbours-were-a-vote-off.md) and [GM3](GM3-a-wide-layer-of-months-gave-other-labels.md) later showed it with ordinary requests.

**Cause.** In a network of over 16 layers or some hundreds of hidden values, only the last layer has an error, which is too small if an earlier one cancels. Errors add in squares, which is too little if they meet in step. Neighbours' distances other than Euclid's have none.

**What failed.** Bounds through such networks made them 6 to 16 times dearer ([FM10](FM10-small-classifiers-were-many-times-dearer.md)). Errors of those distances marked up to 96% of counts ([FM5](FM5-other-neighbours-marked-many-claims.md)).

**Test.** `test_a_wide_network` was expected to fail.

**The cure, in 0.3.0.** The prepared file has one answer, which ONNX Runtime and the proof share in every bit, so no sum needs an error. `test_a_wide_network` passes, with no mark. [The journal](../../prepare-without-guards.md) has the figures.
