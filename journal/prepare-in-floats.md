# Preparing in floats, and quantizing as a choice

**The problem.** `prepare` quantized every model, and marked a result where it estimated that rounding might have decided it. Each round of testing found another model for which the estimate was wrong, one way or the other.
On 21 hard models, with 10,000 ordinary requests and 1,500 odd ones, 755 scores were over 5% off with no mark, and 1,404 right ones were marked.

## The options

| | Wrong, unmarked | Right, marked | Cost of a row | |
|---|---|---|---|---|
| More estimates | 755 | 1,404 | 1 | Each fix had opened another bug: L62 gave L72 and L73, and A160 gave L74 and L75 |
| The sealer checks each request against the float model | 0, estimated | 0 | 1.2 to 1.5, estimated | It only finds wrong scores: 453 ordinary requests would have had none. The verdict is not proved |
| 16 bits with a scale for each row | 126, simulated | 0 | 2 | It still fails on masks, and where one value dwarfs its row |
| Proven bounds | 0 | nearly all | 1 | For four layers of 256 the bound is 0.07 to 4 times the spread, and the error 0.00007 |
| **Float32 in the proof** | **0** | **0** | 1.2 to 50 | Chosen |

Quantizing stays, as `bits=`, because a float model of 60 million weights can't meet the target. It is off by default since nothing cheap tells when its score is the float model's.
That is a narrower promise and no fix: with the estimates gone and the misses refused, a prototype's quantized files still had 372 wrong and unmarked scores on those cases.

## One conversion, and two passes

The functions that built the graph also rewrote it: they folded gains into weights, turned a quotient into a product, and took a mask out of a softmax. A prototype switched that off by patching the modules as it was imported.
Passing a mode through every operator was not tried, since each would then have had two bodies. Now `convert.py` changes no arithmetic. Where floats and codes need different spellings, it leaves a node of its own, such as `Softmax`, `Quotient` or `Remainder`.
`rewrite.py` replays the graph through the old functions, and `spell.py` writes it in the proof's operators. All the tests of quantizing that don't rest on an estimated mark, a spill or a tail passed after the move.

## Doubles and wide integers

The prototype rounded them to float32, and the difference of two times in doubles was wrong in 282 of 400 rows.

1. *Refuse them all.* Every table from pandas has doubles or int64, and every token is an int64.
2. *Leave all that comes from one input to the card,* as quantized files do. That would publish a scaler's means and gains, which had been secret, and can't subtract two columns.
3. *A double as two or three floats throughout.* Not built. It would cost over ten times as much, and still not be IEEE 754's.
4. *The six rules of `narrow.py`.* Chosen. The card takes a function of one value. A sum of two such values is read in parts, for which the card needs no constant.

An integer's parts are a multiple of 2^22 and the rest. The first idea was its nearest float32 and the rest, but the sum of two nearest floats can round at 2^24 + 1, and the rests then bring a wrong total back under the guard.

Of 1,500 random models of integers, floats and doubles, each with 483 requests that lie near its jumps, 1,100 were right in every request, and none had a result marked. In one the rounding of a sum of floats could decide, and some results differed.
The other 399 were refused: 256 for their doubles, one for such a sum, and the rest for their integers or remainders. Of the first 500, the quantizing `prepare` took 342 with no miss. The default takes 279 of those, and `bits=` the other 63. The default also takes 78 that were refused, and 9 that had misses.
Twelve that had misses, with 0 to 93% of their values right, are now refused unless `tolerance=` allows that.

## What the new tests found

Models that were written afresh for the default showed five faults that the hard cases had not. ONNX's `Attention` gives zeros for a row that is hidden entirely, also by the least float32, and we gave the mean.
A slice of a `ConvTranspose`'s spread-out operand became a matrix of 73,344 × 75,264 in the importer, so the zeros are now chosen by a `Where`. A marked result could hold an int32 that was out of range.
Huge floats that were cast to int64 could overflow, or cancel in a sum, with no mark. And the check of the samples refused a right model of rare events, since ONNX Runtime's own `Sigmoid` is off by 10^-7.

## What it costs

The costs are the model's own estimates of what a row adds, in core-seconds. The errors are RMS, over the spread.

| | Floats | Their error | `bits="auto"` | Its error |
|---|---|---|---|---|
| Logistic regression | 0.000057 | 1 × 10^-7 | 0.0000022 | 0.06% |
| A small perceptron | 0.00016 | 1 × 10^-7 | 0.0000069 | 0.1% |
| A small LSTM | 0.013 | 1 × 10^-6 | 0.00053 | 0.4% |
| A small BERT | 0.049 | 3 × 10^-7 | 0.0016 | 0.2% |
| MiniLM-L6, trained, 32 tokens | 9.2 | At most 2.9 × 10^-6 in any value of 8 texts, whose deviation is 0.35 | | 1.12% when split, so the default tolerance refuses it |

Each batch also costs some seconds whatever its rows, so a user of the first two sees little difference. MiniLM was run and not proved. Preparing it took 12 s and under 1 GiB.
38 of the 39 exports that the tests keep are taken in floats, and all 46 from PyTorch's three exporters, with no mark and errors of at most 7 × 10^-5. The other is a linear model in doubles.
The tabular transformer of `examples/pytorch` had 200 claims proved on a cluster, each within 10^-7 of ONNX Runtime's. The example took 140 s, where it had taken 80 on other cores.

`prepare` grew from 5,361 lines to 5,520.

## The tolerance

`tolerance=` holds the RMS error to a share of the spread. That alone passes A161's model, whose four huge rows make the spread, so the worst column's typical error is held to four times it. The measure of small rows went: it called A97's model not accurate, and can't tell amounts from probabilities.
With margins of 2 for 8 and 12 bits and a tolerance of 0.05, most small test models got 8 bits and errors of 1 to 2%, for little saving. So the margins stay at 10.
