# Testing that the verifier refuses

**The problem.** Almost any wrong proof is rejected: change a word, and every later challenge changes with it. So a test
that flips bytes passes with half of the verifier's checks deleted. It shows that the transcript works, and little else.
These tests were written by a reviewer who wrote none of the proof system.

**The rule.** A forgery must be complete: good enough to be accepted but for the one check that it is aimed at.
`zktest.Verdict` runs a verifier to the end, and fails unless that check's reason is the only one.

| How a test can cheat | |
|---|---|
| Change a finished proof | Kept for encodings. Shows no single check to be needed |
| Keep a second, dishonest prover among the tests | Not built: it would drift, and then be rejected for the wrong reason |
| **Give the real prover false data** | It checks nothing, so this reaches most checks |
| **Change that data between the commitment and the lookups** | Reaches the rest. Costs one variable, `proveSums`, in two provers |

In `internal/proof` a forger then carries the bad proof up through the joins and the root, ignoring every failure. The root
proof must come out flawless but for the assertion that failed in its circuit, and `receipt.Verify` must refuse it.

Two tests replace trust with a search. `zktest.Bind` watches a verifier's wires, finds any word that is neither absorbed nor
under a root, and writes the [list of what enters Fiat-Shamir](../internal/proof/testdata/fiat-shamir.txt). And the slice's
tables are paired, every run with every offset modulo p, to show that each reachable accumulator can be given its own code and no other.

## The traps

Before writing the proof system we listed the ways in which others like it have been broken, or this one could be. A test named `TestTrapN…` is
aimed at number N, so `go test ./... -run 'Trap6'` runs all that guard the lookups.

| N | The mistake |
|---|---|
| 1 | Two proofs share a Merkle root that can be opened as two different polynomials |
| 2 | A challenge is drawn before something that it should depend on has been absorbed |
| 3 | Hashes of different lengths or purposes can be confused, such as a leaf and an inner node |
| 4 | The proof, and not the key, says how many of something there are |
| 5 | The last polynomial of a commitment's opening may have any degree |
| 6 | A sum of fractions balances falsely: by counts that wrap around p, a zero denominator, padding, or a tuple of another table |
| 7 | A circuit believes a value that the prover supplied as a hint |
| 8 | A value has no range check, or a second encoding |
| 9 | A proof of some of the slices is taken for a proof of all |
| 10 | A circuit computes the challenges of its own proof (ePrint 2025/118) |

## Forging a stack

The steps are those of [the protocol](../docs/reference/protocol.md#75-verifying-a-stack).

| A forger tries | It fails because |
|---|---|
| a neighbour with the same false run, under opposite weights; or two batches of one class that trade values | tags differ by place, and the verifier computes them (section 7.5, steps 1 and 3) |
| a b_u that is no bit, to give two members one tag | step 1 |
| a neighbour's wiring that is far from any codeword, to spoil the fold | the wirings' opening is never `honest` |
| one more unit before or after a member, which shares its tag; fewer units; another order; another form | the key is then another (step 6) |
| a leaf of its own at a place that no member needs | the circuit computes every leaf from some M |
| bits that mix two units' M into a third | they must be bits |
| another member's place, or a statement under another model's key | the stack leaf has both the key and the statement |
| cheaper tries at a challenge, with SHA-256's hardware | grinding stays with `compress` |

## What was found

No false receipt verified, and no awkward model failed to prove.

- **The root had 95.5 bits by the theorem that it cited, not 100.** ePrint 2025/2055 has two formulas for the multiplicity m.
  The code took that of Theorem 1.5, √ρ/2η. Mutual correlated agreement (4.2 and 4.6, as soundcalc quotes them) has √ρ/η, and
  the bound goes with m⁵. The formula was corrected and the root tuned again.
- **A hostile card of 4 MiB made `verify` allocate 12 GiB** over its run. `encoding/json` makes a table of a kilobyte out of `0,`
  before it reports the error. It took a commitment from the card's author. A card's items are now counted before it is decoded.

## Disabling each check

`make mutate` disables one check at a time, and names a test that fails. There were 84: 36 assertions and constraints, and 48 conditions
under which a decoder or `receipt` refuses. After the work on speed, in which [a lean column's definition](joins.md) became a check too, there were 89, and each was missed by some test. [A later review](reviews.md) added those of the seal and the log.

| The first run | What was done |
|---|---|
| No test missed 6 of `receipt`'s conditions, which pass on another's error | Tests of the message, and of hostile cards inside receipts |
| None could miss `Row < 0`, which takes a 32-bit `int` | One unsigned comparison does both bounds |
| 5 assertions seemed to be missed, by tests of *true* proofs | The tool's mistake. Their arguments read from the proof, so it must still compute them |

Before format 2 was frozen, 261 checks were tried: those of stacks, seals, tables, openings, slices, receipts, cards, the log and both Python files. Nine could go with no test failing. Five were of a job's acceptance and of an inclusion file's sibling,
among them the check that the sibling is in the log at all. The others were of columns' names, a line's ID and the message for a later format. Each now has a test. The tool also took any early return for a refusal, and now looks only at functions that return an error or a bool.

Defences that aren't checks were removed by hand, from prover and verifier together.

| Without | Fails |
|---|---|
| the unique decoding radius for links (a spliced link opens after 2^78 tries) | `proof.TestTrap1…` |
| the public input in the transcript (the forger solves for another) | `circuit.TestTrap2…` |
| the key in the transcript | `circuit.TestTrap10…` |
| evaluations, or the lookups' totals, in the transcript | `slice.TestEveryElementMatters` |
| a slice's links, or the ends' tensors, in the transcript | `proof.TestTrap2…`, once it counted what a transcript starts from |
| the length, or the domain, in a hash | `hash.TestTrap3…`, `whir.TestTrap3…` |
| the limit on marks (one more than fits) | a test of the earlier slice argument. `lower.TestTrap8NoOtherRunHoldsAnAccumulator` has taken its place |
| the model, the batch or the links in a span | `proof.TestASliceOfAVersionOneWeightApart`, `…ReplayedFromAnotherBatch`, `TestABrokenLink` |

## What it costs

About 100 core-seconds with AVX-512. `make thorough` adds every byte of the checked-in receipt, a tree of 82 slices, every
awkward model up to its receipt, and a plain build, for about 1,500 core-seconds. A minute of `make fuzz` on four cores ran each of its
four targets 1.5 to 5.3 million times, and found nothing.

After a change to the keys or the protocol, this writes the checked-in receipt and the list again:

    go test ./internal/proof -run 'TestPinnedReceipt$|WhatEnters' -update
