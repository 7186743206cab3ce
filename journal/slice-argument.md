# One slice argument for any tensor program

## The problem

The first verifier knew three operators on flat vectors, so it proved 6 of 36 real models. It also counted the uses of 36 million table rows in
every batch. On the machine used here (Ice Lake, shared with other work) the 60M model cost 24.5 core-seconds for 16 requests and 167 for 8,192, in 64 slices.

An independent prototype had shown that dense layers can be proved by listing each channel's runs in the key and reading them with logup*. It had no views and no
general products, so what generality would cost was unknown.

## What was chosen

The verifier knows tensors and three statements ([protocol.md](../docs/reference/protocol.md), section 8). The specification was written first, and attacked on paper
by an independent review. That found two forgeries in the text, a maximum that picks the zero past an axis's end and counts that wrap across lists that share
a table, and an honest index past an embedding's end that could not be proved. Each now has a test.

**Padding is zero by definition.** The prototype's worst traps were all padding that a prover could choose. Here no claim ever sees it: a claim is a sum under weights, and the weights are
zero on the padding. The price is one sum-check over each tensor's elements, about 40 ns an element in each batch. That is nothing for 8,192 perceptron rows, and a fifth of
a lone ResNet-50.

**Every axis but the first is padded to a power of two.** The alternative was to hold tiles densely in the lists and move claims between the two orders. It would save 31% of the lookups of a
224 × 224 network, and up to three quarters at 33 tokens, for one more sub-protocol. Commitments are tiled, since WHIR's columns give that for nothing. This is the first thing to try for
convolutions.

**One row point.** All tuple lists are padded to one depth, so they end at one point. Everything linear then happens to vectors of one request's size, and a large batch passes over each tensor
once. Only products of two activations move the row point.

**A view is evaluated by one automaton.** Special cases for plain axes, windows and reshapes would each be cheaper in gates. A gate costs a join about a microsecond, and a slice's verifier has tens of thousands
already, so one general method was preferred.

**The protocol is written once.** The prover runs the verifier, and writes its messages just before they are read. So there is no second copy of the order to get wrong.

## Residual sums

A residual sum cost a committed value and a lookup of three limbs. These were the options, in core-seconds saved on 8,192 rows in 8 slices:

| Option | Saves | |
|---|---|---|
| Read it at the virtual index 256a + b | 6, measured in the prototype | Needs a round of commitment for each link of a chain of sums |
| Two run indices in one committed value | nothing, measured: see below | The pushforward has 600,000 entries |
| **The other summand in the low bits of the run's index** | **12, measured** (136 to 124, on a busy machine) | The pushforward has 151,000 entries. The verifier needs one line: a Read may shift its index |

I first gave every class these statements, having estimated that they pay from 450 rows and cost a small batch little. Both guesses were wrong. A residual network from
`quantize_static`, 512 wide, then cost 22% more at 16 rows than with the old argument. These are core-seconds a batch, on a busy machine and without the seal:

| Model, slices and rows | Paired | Apart |
|---|---|---|
| 512 wide, 4, 16 | 3.3 | 2.2 |
| 512 wide, 4, 1,024 | 4.9 | 4.0 |
| 60M, 2, 1 | 6.2 | 5.4 |
| 60M, 8, 1 | 9.5 | 7.1 |
| 60M, 2, 512 | 12.9 | 13.3 |
| 60M, 8, 512 | 16.2 | 15.0 |

So a slice is now compiled for its class, and a sum is paired where the batch has eight of its results for each index. For the 60M model that is from 2,048 rows.

## Two runs in one index

A step function that has no residual sum can pair the runs of its tensor's two halves, which halves its committed values and saves a quarter of its lookups. I built
that (d3a19e9, merged without its changes), and ran it beside the code without it. These are core-seconds a batch on a busy machine, from one run each:

| Model, slices and rows | Without | With |
|---|---|---|
| 60M, 8, 8,192 | 100 | 105 |
| VGG-16, 2, 512 | 32.2 | 31.8 |
| ResNet-18, 2, 16 | 18.3 | 18.7 |
| A perceptron 4,096 wide, 2, 4,096 | 14.7 | 16.8 |

Committing to the larger pushforward and settling claims on it cost a slice about one core-second, where I had estimated 0.45. It paired only layers of even width,
which is half of those in the 60M model; by the profile, the other half would have brought it level and no further. It would pay if a slice had several times as many
activations, which memory doesn't allow, or if a step needed fewer than its present 2.3 runs.

## Files from the quantizer

Six networks with random weights went through `quantize_static`, with full 8-bit weights. No channel falls back to anything dearer, since runs can cover any step function:
a channel took 175 to 1,062 runs, and a layer with one scale for all channels took up to 7,419. These are core-seconds a batch in 4 slices without the seal, the best of three, with
the old and the new code side by side on a busy machine. The residual network's new figures were taken later, once small classes had stopped pairing.

| Network | 16 rows, old | New | 1,024 rows, old | New |
|---|---|---|---|---|
| 43-64-32-16-1 | 1.30 | 1.25 | 1.66 | 1.65 |
| 16 layers of 32, sigmoids | 1.58 | 1.41 | 1.96 | 1.75 |
| 256-1024-1024-256-1, tanh | 1.74 | 1.65 | 2.87 | 2.87 |
| 8 residual layers of 512 | 2.74 | 2.16 | 4.82 | 4.04 |
| 1024-4096-4096-1024-1, a scale for each channel | 4.35 | 3.06 | 7.53 | 6.40 |
| The same with one scale | 3.51 | 2.57 | 6.79 | 6.21 |

## Wrong guesses

- I expected pairs of indices to be the larger gain, since the prototype measured 15. Most of that was its lookups' cost before the base-field layer, and it did not count a pushforward
  committed as four separate lists.
- I expected to need a rewrite that splits large layers. No model tried so far has needed it, so it is not built.
- I looked for a way to run the forward pass once, which would save 8 core-seconds. Each slice's prover would have to be the one that ran its layers for the whole batch, in turn. That
  gives up proving slices with no messages between provers, so the second pass stays.
