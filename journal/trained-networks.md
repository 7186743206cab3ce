# Quantizing trained networks: digits, and two scales

**The problem.** With 16 bits, trained networks were 2 to 5% of their spread from the float ones, and GPT-2 changed 3.8% of its tokens even with its products split.
[Splitting the weights](prepare.md) brought MiniLM and DistilBERT to 0.91 and 0.96%, so chance decided whether they met the default tolerance. It also doubled the file.

A sum may span 2^28 for any input. So a product of length n has `levels × mean |weight| ≤ 2^28 / n`, which is 87,000 at n = 3,072. The operand needs most of that, since its range is hundreds of times its typical value.

| Split | Levels × mean weight, at n = 3,072 | Cost |
|---|---|---|
| None | 87,000 | |
| The weights, with 2^14 levels. Removed | 1.8 million | Twice the weights, and a rounding of each result |
| The operand, with 2^16 levels. Chosen | 22 million | Two tables of each operand, and a rounding of each result |

## One knob

A precision names the noise that one rounding may add, over the tensor's mean absolute deviation. The RMS would not do: a few outlying tokens set it.
Each product's noise is estimated from its weights and its operand's range, and only those above the limit are split. These are errors over the spread on 12 samples, in ONNX Runtime, and in brackets `model inspect`'s cost of four rows.

| Noise allowed | Any | 0.8% | 0.4% | 0.2% | 0.1% | 0.03% |
|---|---|---|---|---|---|---|
| MiniLM | 1.99% (6.2) | 1.21% (6.7) | 0.69% (7.3) | 0.34% (7.8) | 0.34% (8.1) | 0.33% (8.5) |
| ResNet-18 | 2.63% (7.1) | 1.32% (7.7) | 0.80% (8.8) | 0.70% (8.0) | 0.30% (8.8) | 0.32% (8.8) |
| DistilBERT | 3.10% | 0.88% | 0.22% | 0.13% | 0.16% | 0.18% |
| DINOv2 | 2.90% | 1.53% | 1.01% | 0.39% | 0.35% | 0.33% |

So the error is about twice the noise, down to a floor. A large model's search starts at a quarter of the tolerance, and commonly makes two attempts where it made four.

## What each part gave

| Change | Alone |
|---|---|
| Taking the mean effect of the weights' rounding off the bias | Unsplit, ResNet-18 from 3.32 to 2.63%, and MiniLM from 2.10 to 1.99%. It costs nothing |
| A scale of their own for outlying tokens | In `test_precision.py`, from over 2% to under 0.5%. Not measured alone on a trained model |
| Digits that are tables of a GELU's input, and so may have 18 bits | MPNet from about 0.8 to 0.68% |
| Rounding each of a convolution's kernels so that its errors cancel | ResNet-18 from 2.63 to 1.87% unsplit, and from 0.36 to 0.24% split |
| Adding a residual's low digit to the low product, before that is divided | MPNet from 0.68 to 0.50% |

Outlying tokens are found in each request. A fixed gain for GPT-2's first position is cheaper, but BERT's are its separators and a vision transformer's are patches, which move.

## What failed

- **Finer codes made MiniLM worse**, 5.1% for 2.1%. A residual connection with a gain for each channel is a whole number of the sum's units for each code, and with 16-bit codes that was about 2. Hence its digits.
- **Splitting one product of a sum gained nothing.** ResNet's shortcut set the unit of the whole sum, and the error stayed at 3.4%.
- **A scale for each channel of the weights** was worked out, and not built. As one step function for each channel, a layer of 512 costs every batch 0.5 core-seconds. As a second rounding it costs about what a split does,
  and gains only the ratio of the longest column to the mean one, where digits gain over 100.
- **A margin of two was too little.** ResNet-50 stopped at a precision that gave 0.92% on other photographs. It is now three. The guide's figures for transformers were taken with two, and GPT-2's agreement also before the changes for MPNet. After those it was 99.6%, on 128 rows.
- **GPT-2's perplexity was 2.7% too low**, since most of a vocabulary's exponentials were rounded to 0. They now have two scales, which leave at most 0.06%.
- **SmolLM2 is refused.** One token's gated activation is 3,600 where the others' are 0.18, and the next sum is 66% off. The operand would need two scales too.
- **Setting a layer's largest channels apart** had marked every result of one model on unlike inputs. Nothing here depends on which channels are large.

MiniLM's floor has no one cause: the weights give 0.23%, and four kinds of rounding about 0.13% each.

## Labels and perplexity

With all that, ResNet-18 still changed 3 labels in 512, and GPT-2's perplexity was 0.39% off. The aims were 0.5% and 0.2%.

**Labels.** Samples can't show so small a share. But a model that is unsure has scores like n normal values, whose best two are 1/√(2 ln n) of the spread apart. An error of ε then changes ε·√(2 ln n / π) of the labels:
0.5% for ResNet-18's 0.24%. So the margin of a last layer's scores grows by that factor, if it is over 1.5. No precision was fine enough for that, so there is one more. These are errors over the spread, on 12 to 16 pictures.

| | ResNet-18; on unlike pictures | ResNet-50; unlike |
|---|---|---|
| Every product split | 0.25%; 0.26% | 0.47%; 0.34% |
| With no rounding of the low digit's product, which no proof could do | 0.24%; 0.24% | 0.46%; 0.33% |
| A second digit for the weights, times the operand's high digit, in the layers that have few weights | 0.20%; 0.21% | |
| In all layers | 0.14%; 0.17% | 0.30%; 0.29% |
| And uint16 after each Relu | 0.15%; 0.19% | |
| And times x/16 in place of the high digit. Chosen | 0.09%; 0.11% | 0.14%; 0.17% |

The high digit was a wrong guess: in the last layers most values are below one step of it. The chosen way doubles the file, and adds a table and a product to each layer. MiniLM would gain only a third, so an embedding gets it only as a last resort.
ViT-base gains only a quarter, for a file of 331 MiB.
ResNet-18 now keeps all 512 labels. So does Microsoft's ResNet-50, which we had not used before, at 0.14% and 0.17%. But 15 of its results on other photographs were marked, since they went beyond the ranges that crops of six pictures had set.

**Perplexity.** The 0.39% was luck: with 64 samples it was −2.2% at one precision and +3.3% at another. We had blamed the rounding of logits. But only the first gain of a sum was a whole number of units, and the second was off by a part in 5,000,
in a difference of two values near −100. A small tensor's gain now gets two digits. That left 0.25%, on 256 rows.

The rest came from our export. `prepare` could not pick from a vocabulary, so we had multiplied the last states by the token's embedding: a second copy of the weights, rounded differently.
It now takes `cross_entropy` itself. That centres the logits in the weights, and picks a line of 256 and then a value, by two products. A token's error fell from 1.2% of the spread to 0.3%, and `make check-trained` has that export in place of the other.
The perplexity is then 0.09% too high, and that of DistilGPT-2, which we had not measured before, 0.15%. We suspect the floor of the exponentials at −16, and have not tried a lower one.

## Time

| Cause | Before | After |
|---|---|---|
| `model run` searched a line of JSON anew for each 4 KiB. Eight pictures, core-seconds | 12.7 | 3.3 |
| The importer found a normalization's steps by interval arithmetic. `model run` of eight rows of MiniLM | 8.9 | 4.4 |

The rest of `prepare` is mostly the float model's own products: DistilGPT-2 has 10 GFLOP a row, and its ranges take about 250 rows. Fewer would mark more requests.

Compiling MiniLM takes 56 core-seconds for the default 64 slices, and 25 for 4. Nearly half of the former is hashing. `prove` could not choose fewer slices by itself, since they are part of the commitment,
and its receipts must verify against what `model commit` prints. So it keeps the manifest instead, under a hash of the program and of the model.

These are core-seconds for MiniLM, with default flags, on three crowded cores. Each release proves the file that it prepared, and 0.1.0's has seven times the error.

| | 0.1.0 | Now |
|---|---|---|
| `prepare`, quantizing; two runs | 70, 78 | 33, and 29 with fewer passes in the search for extremes |
| `prepare`, in floats | | 9 |
| The first `prove` of eight rows | 89 | 81 |
| A later one | The same: it keeps nothing | 20 |
