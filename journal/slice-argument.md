# One slice argument for any tensor program

## The problem

The first verifier knew three operators on flat vectors, so it proved 6 of 36 real models. It also counted the uses of 36 million table rows in
every batch. On the machine used here (Ice Lake, shared with other work) the 60M model cost 24.5 core-seconds for 16 requests and 167 for 8,192, in 64 slices.

An independent prototype had shown that dense layers can be proved by listing each channel's runs in the key and reading them with logup*. It had no views and no
general products, so what generality would cost was unknown.

## What was chosen

The verifier knows tensors and three statements ([protocol.md](../docs/protocol.md), section 8). The specification was written first, and attacked on paper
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
| Two run indices in one committed value | about 4, estimated | The pushforward has 600,000 entries, which costs a slice 0.45 core-seconds, and only large classes can afford it |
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

## Wrong guesses

- I expected pairs of indices to be the larger gain, since the prototype measured 15. Most of that was its lookups' cost before the base-field layer, and it did not count a pushforward
  committed as four separate lists.
- I expected to need a rewrite that splits large layers. No model tried so far has needed it, so it is not built.
- I looked for a way to run the forward pass once, which would save 8 core-seconds. Each slice's prover would have to be the one that ran its layers for the whole batch, in turn. That
  gives up proving slices with no messages between provers, so the second pass stays.
