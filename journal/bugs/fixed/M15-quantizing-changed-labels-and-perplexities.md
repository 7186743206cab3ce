# Quantizing changed too many labels, and moved perplexities

**How it showed.** With `bits="auto"`, ResNet-18 kept 99.2% of its labels, and GPT-2's perplexity rose by 0.39%. With other samples it moved by 3%.

**Cause.** The margin ignored how near the best two of many scores are. And a sum rounded its second gain, which is a bias where two large values nearly cancel.

**Fix and cost.** See [the journal](../../trained-networks.md#labels-and-perplexity).

**Tests.** `make check-trained`, and in `python/tests/test_precision.py` those of many classes, of a difference, and of a cross-entropy.
