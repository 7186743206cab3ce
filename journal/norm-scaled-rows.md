# Norm-scaled rows: the arithmetic of transformers

## The problem

A quantized file's ranges came from intervals, which bound a sum by Σ|w| × max|x|. One massive activation then takes everybody's bits. SmolLM2 has a token whose values are 7,000 times the others', and `bits="auto"` kept it in floats, at about 580 core-seconds for 128 tokens.
Encoders needed products split in two, and a calibration whose ranges a new text could leave.

## The options

A simulation on real weights gave each format's error over the logits' spread, with only the dense layers rounded.

| Format | SmolLM2-135M | GPT-2 | DistilBERT |
|---|---|---|---|
| 8 bits, one scale | 48% | 26% | 38% |
| 8 bits, a scale for each token | 11% | 5.4% | 6.5% |
| The same, rotated | 4.0% | 1.7% | 2.0% |
| MXINT8 | 5.4% | 2.5% | 1.8% |
| A token's maximum, with all the bits that intervals allow | 2.3% | 1.1% | 1.5% |
| The same, rotated | 0.74% | 0.37% | 0.30% |
| **A token's norm** | **0.14%** | **0.07%** | **0.08%** |

An operand and a row of weights each get a norm of about 2^15. By Cauchy and Schwarz no sum then passes 2^30, and both are int16, which the kernels had already.

## Who decides what

| Option | |
|---|---|
| Python states the ranges, as in the prototype | A hostile author could wrap the field |
| Go scales a float file | The file is twice as large. Every choice of a scale would be frozen with the importer, and would have to be the same on all processors |
| **Python writes integers and no range, and Go proves the ranges** | Chosen. `prepare` may get better without changing a stored version |

The importer has one rule for all its bounds: a tensor's norm over some axes, found on demand. Over no axes that is the range. The same rule gives a dense layer's range, a head's norm from its weights' spectral norm, and a rotation's from its 2 × 2 blocks.
The Frobenius norm would have been simpler, and loses up to three bits of both queries and keys. Squaring the Gram matrix seven times is within 1.1%.

The importer also masks every sum over the tokens, every key and every mark. So the classes of length agree whoever wrote the file.

## What a second reading found in the prototype

| Fault | Cure |
|---|---|
| A cut could part a hint from its checks, and a slice then proved 11 exponents for one input | `Exponent` and `Softmax` have their own checks. A `Shift` shares its `Exponent`'s index, or proves the quotients again if it is alone |
| A head read the class's last position | A negative place counts from the request's length, and a mean divides by that |
| A token that overflowed had no witness, and failed its batch | Overflow is the exponent 15. It zeroes the token and marks the request |
| The estimate of an exponent was wrong for wide tokens | Exact sums correct the estimate in both directions |

An additive mask had a fifth fault. If a request hid all its keys, the padding weighed as much as they did, and the class showed in the result. A `Softmax` now takes the mask itself, and such a query gets zeros and a mark.
The exhaustive search showed nothing missing. The exponent needs no range check of its own, since one out of range reads the divisor 0.

## Where the error came from

An interpreter in doubles rounded one kind of value at a time. The figures are shares of the outputs' spread, on 4 to 12 texts of 24 tokens, so they are rough.

| SmolLM2 | With no rounding at all | With all |
|---|---|---|
| At first | 0.99% | 1.17% |
| The changes below | 0.10% | 0.53% |

- **The greatest error was no rounding.** A residual sum aligns its parts by whole multipliers, and drops an update whose multiplier would be under 1. That was guessed to be harmless, at under 1% of the token. But the token with massive values is every query's sink, and lost sixty updates in turn.
  Gains of at most 4 for the rows, in place of 64, gave 0.00% and 0.87% by themselves. A typical row got a gain of 3, and the stream one more bit.
- **Queries and keys**, 0.53% to 0.37%: a gain moves between each value of a key and its queries' until their weights have equal norms. A key's bias is dropped.
- **Values**, 0.39% to 0.23%: they have one more bit, and the weights one less, whose own error rose from 0.02% to 0.05%.
- **The mean's rounding** was 3.3% of RoBERTa's 4.6%, with an untrained head. It moves all of a token's values alike, and training never sees that direction. Weights after a centred normalization now lose their rows' means.
- **A residual sum can no longer overflow**, short of a wrong estimate of one spectral norm. The prototype had come within 79% of the limit. The product in a gated layer and attention's result still can, and are marked.

Whole runs at 512 tokens then showed more.

| Found | Change | By itself |
|---|---|---|
| BERT with a trained head was off by 2.25%, and was refused. The head's bias had the multiplier 0, beside a layer whose bound was loose | Such a bias is rounded again, in the sum's unit | With no rounding at all, 2.1% became 0.002% |
| SmolLM2 was at 1.01%, and was refused. The stream's sixty fits were its greatest error | A stream is fitted again only after two updates | 0.614% to 0.606%, on 44 texts of 20 tokens |
| | A typical row in a stream gets a gain of 1.5 | 0.637%, and 0.574% with the row above |
| | Attention's weights add up to 23,000, and not 16,383. The greatest norm of its result is then 2^28.5, and 2^29.9 overflows | Not measured alone |
| A picked token had a bound of 512 times its norm, so it was fitted, and the logits after it had steps of 1/64 | The pick is a `Softmax` with one visible key | Not measured alone |
| RoBERTa with a trained head: 0.77%, and 1.09% on unlike texts | A typical row in an encoder gets a gain of 8 | 0.73% and 1.47%. BERT went from 0.29% and 0.30% to 0.26% and 0.28% |

A first comparison of the streams' changes used three long texts, and had the wrong sign. The sink's rounding is the same for a whole text, so three texts are three draws.

The rest is spread over about ten kinds of rounding, each near 2^-11 of its token. **So RoBERTa misses 1% on unlike texts, and SmolLM2 only just meets it.** RoBERTa's outputs vary by a small share of their size, and a model that misses on its own samples is refused.
More bits would need a second limb for the stream, since a product of two rows must stay within the field.

## Recognizing a model

The prototype read the weights of three families by name. `prepare` instead has a rule for each operator of its plain graph, on a few kinds of value: small exact integers with a table, linear forms, functions of one activation, and scores.
Masks, RoBERTa's positions and GPT-2's last token that is no padding all fall out of the first kind. Rotary positions and grouped queries fall out of the second.

The rules were written against MiniLM, DistilBERT, RoBERTa, GPT-2 and SmolLM2. Small random classifiers of other families were then tried, from `transformers` 5.27.

| | |
|---|---|
| Taken, with errors of 0.05% to 0.24% | ALBERT, ELECTRA, MPNet, ModernBERT, Qwen2, Mistral, Gemma, GPT-NeoX, GPT-J, GPT-Neo, OPT, Phi, Falcon, T5's encoder, and PyTorch's own `TransformerEncoder` |
| Refused | Qwen3 (a norm for each head), Gemma 2 (capped scores), BLOOM (ALiBi), DeBERTa-v2, a stream that is pooled with no last normalization, and BART, which shifts its tokens. BART works in floats |

Every decoder's classifier was wrong at first, since a picked token's exponent had no room beside its gains. The comparison with the original refused each of them.

## Cost

A token of MiniLM-L6 in the class of 64 commits to 49,000 values, and has 95,000 lookups and 13,000 products. With its matrices, that is a roofline of about 3.7 core-ms.

`BenchmarkTokens` has random weights and no padding, and counts only the prover. These are single runs on four cores of a shared Zen 5.

| Shape | Tokens | Rows | Slices | Core-ms a token | Aim |
|---|---|---|---|---|---|
| MiniLM-L6 | 64 | 64 | 4 | 4.7 | 7 |
| MiniLM-L6 | 512 | 4 | 8 | **11** | 7 |
| MiniLM-L6 | 64 | 1 | 4 | 34 | |
| BERT-base | 64 | 32 | 8 | 18 | 25 |

On 16 threads of a quiet Zen 3 the first row costs **11.7** (11.3 to 11.9, three runs). BERT-base was not timed there. A cluster's job of mixed lengths [misses the aim](lengths.md#measured).

## Not built

[Later work](cheaper-tokens.md) computes the last layer for one token, drops the fit after a function, and cures RoBERTa. It also takes Gemma 2 and BLOOM. Qwen3 needs a `Normalize` for each head, whose bound the importer can't prove of any composition.

- **Skipping the hidden half of causal scores** saved the prototype 9% of its lookups at 512 tokens, and no clear time.
- **A last bias from the samples.** The weights' rounding is much the same in every request, so that would remove a part of the error. But the samples would then choose something.
