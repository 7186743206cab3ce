# Proving trees from the float file

**The problem.** On the claims data boosted trees reach an AUC of 0.859 and our network 0.824, and sliceproof refused trees. Quantizing their inputs was no
answer: a tree is a step function, so a feature that moves by one code can change a leaf. Thresholds and leaves also had to stay out of the card.

## Comparing floats

A request holds each float's order-preserving key. A key has 32 or 64 bits and a step function takes 28, so two or more of them take it from the
top, and end in its rank among that feature's thresholds. Letting the client send ranks would have cost nothing, and put every threshold in the card.

## One lookup for any condition

The prover commits to a leaf, and shows that the request is in its box. So a request pays for the depth of a tree, and not for its size. The question was how to check one condition.

1. *rank ≥ t by a range check*, with four variants of each feature: two directions, and missing values high or low. This was the plan, from an independent review. It has no place for
   LightGBM's sets of categories, or for x ≠ c.
2. *An indicator feature for each set.* Every request would pay for every set in the forest, whether or not its leaves test it. Not built.
3. *Several boxes for a leaf*, one for each interval of each set. Their number is a product over the features. Not built.
4. *A tape.* One table holds every set, a condition is an offset into it, and rank + offset must be in the table. Sets that are shifts of one another share their rows. A threshold, its
   opposite, an equality and a set are then the same statement at the same price, and only a batch pays for sets. Chosen. One variant is left, for a missing value that counts as high.

With sets free, a one-hot encoder needs no columns: any function of one category is a test of that category's number. The claims model has 31 inputs, and its whole card is 8 KB.

Packing the feature's number and the offset into one table would halve the key. It needs the features spaced further apart than the tape is long, which limits both, so they stayed two.

Each check was taken out in turn, and a forgery test then failed: without the request's number a claim borrowed its neighbour's feature; without the feature's number it used
another feature, or a row of zeros; without the tape it took the other leaf.

## An importer of its own

Exporters put a great deal around the trees. An isolation forest is one regressor for each tree, followed by about twenty nodes each, and a calibration is an `ArgMin` over a table. The importer for networks works on whole
tensors that each have one source, which these graphs don't. But they have few values, so package `trees` keeps an expression for each element, and sorts them at the end
into features, sums and outputs. One rule, that any function of one finite choice is a table, covers one-hot encoders, label encoders, isolation forests, AdaBoost and the labels of a single tree. The price is a second,
small set of operators that move elements.

For that the card's stages grew from a chain into a straight-line program, with doubles, comparisons and lookups.

## What was tried on it

| Files | Taken, and equal to ONNX Runtime | Refused |
|---|---|---|
| 46 that we exported while writing it | 45 | AdaBoost's regressor, which is a median |
| 52 of other kinds, exported afterwards | 47 | two that ONNX Runtime can't run either, a sequence of outputs, and two with a logistic regression beside or after boosted trees |
| 17 from public repositories | 16 | one whose input is a map |

Three of the public files left the number of columns open, and were refused at first. CatBoost's regressor and skl2onnx's forests of several targets declare a wrong shape for their output, so the shape of
an output that no node reads is no longer checked for trees.

**Wrong guesses.** The first version agreed with ONNX Runtime on 44 of the 45 exported files that it took, and then differed from it on about one in eight random ones. ONNX Runtime drops the base value of a target that no leaf
scored, swaps two of `TreeEnsemble`'s transforms, truncates a feature before it looks in a large set, gives a leaf with no weight its threshold, and hangs on a cycle. One fault was ours: a class without a score
was ranked last by a huge constant, which became a leaf's value, and took all the fixed point's precision. Of 8,000 random files about 4,500 are now compared, and none differs.

Ties can't be matched. For a forest of n pure trees that split evenly, ONNX Runtime's float32 sum passes a half for 206 of the 500 even n up to 1,000, and ours did for 204, mostly others.
A margin now gives every such tie to the first class, which is scikit-learn's answer.

## Cost

`docs/reference/trees.md` has the table. For 500 trees of depth 6 the targets were 2 core-seconds for one request and 0.002 in full batches, without the seal; they take 1.3 and 0.0009. An isolation forest of 100 trees
costs one request the same, so that figure is recursion, and not the trees. On a cluster of four provers with one core each, in eight slices, 3,040 requests at 100 a second had a p99 of 4.3 s.
