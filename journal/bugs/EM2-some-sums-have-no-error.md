# EM2. Some sums before a jump have no error, or too small a one

**Found by** the fix of [ZM2](fixed/ZM2-trees-after-two-projections.md), and an independent test of it. **It is open.**

**How it showed.** Requests that bisection had brought beside a threshold were on its other side than in ONNX Runtime, with no mark. [GM2](GM2-neighbours-were-a-vote-off.md) and [GM3](GM3-a-wide-layer-of-months-gave-other-labels.md) later showed it with ordinary requests.

**Cause.** In a network of over 16 layers or some hundreds of hidden values, only the last layer has an error, which is too small if an earlier one cancels. Errors add in squares, which is too little if they meet in step. Neighbours' distances other than Euclid's have none.

**What failed.** Bounds through such networks made them 6 to 16 times dearer ([FM10](fixed/FM10-small-classifiers-were-many-times-dearer.md)). Errors of those distances marked up to 96% of counts ([FM5](fixed/FM5-other-neighbours-marked-many-claims.md)).

**Test.** `test_a_wide_network` is expected to fail.
