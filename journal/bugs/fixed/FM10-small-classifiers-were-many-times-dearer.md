# FM10. Small classifiers were many times dearer

**Found by** an independent test of the first fix of [ZM2](ZM2-trees-after-two-projections.md).

**How it showed.** Small networks that end in a label cost 6 to 78 times more.

**Cause.** The limit on bounds counted only sums, and any jump could call for 4,096 weights in order.

**Fix.** The limit counts what the bounds cost. We also cut the order to 512 weights outside trees, which caused [GM1](GM1-clusters-of-years-were-marked.md) and was undone.

**Test.** `test_a_larger_network_is_no_dearer_for_ending_in_a_jump`.

**Cost.** More networks are part of [EM2](EM2-some-sums-have-no-error.md).
