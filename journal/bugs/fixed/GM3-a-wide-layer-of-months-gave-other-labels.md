# GM3. A wide layer of months gave other labels, with no mark

An independent test of the last fixes to `prepare` and the clients found it. It was part of [EM2](EM2-some-sums-have-no-error.md), and was in 0.2.0 too.

**How it showed.** A hidden layer of 256 with `BatchNormalization` took a month, such as 202401, and counts. 16 of 8,000 labels differed from ONNX Runtime's. With up to 192 hidden values none did.

**Cause.** Past `_MAX_WORK` only the last layer has an error, and here the first one cancels.

**What might mend it.** The samples could be asked whether an early layer cancels, and the bounds kept if it does. That has not been tried.

**The cure, in 0.3.0.** As EM2's. The normalization's mean is also one more term of the layer's sum, so all of 20,000 labels are float64's. See `test_a_wide_layer_of_months`. [The journal](../../prepare-without-guards.md) has the figures.
