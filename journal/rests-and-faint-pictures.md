# SmolLM2's stream, DINOv2's faint pictures, and a token's cost on Zen 5

The figures are single runs on four cores of a busy Zen 5, unless they say otherwise.

## SmolLM2 was refused at 1.20%

An interpreter in doubles rounded one kind of value at a time, on 24 texts of 20 tokens. The figures are shares of the outputs' spread.

| Rounding | Alone |
|---|---|
| The stream's fits | **0.46%** |
| Queries and keys | 0.29% |
| The gated layer's factors and weights | 0.28% |
| The updates of the stream; attention's values | 0.20%; 0.19% |
| Each other kind | At most 0.12% |
| All together | 0.86% |

On 48 such texts the fits gave 0.34%. The first token alone gave 0.30%, and the fits gave only 0.13% if a normalization read them but the next sum did not.
So the error was that thirty roundings add up in the token with massive values, to which every query attends. That token keeps about two bits of its other values.

| Option | Error on the 48 texts | Verdict |
|---|---|---|
| As it was | 0.69% | |
| A second fit, of what the first rounds off | | Not built. Its exponent would multiply the joined code of the next sum by 25 |
| The importer gives that remainder a range | | Not built. It would be the cheapest, but adds a bound that the verifier's soundness rests on |
| The remainder passes through a curve, whose table bounds it | 0.66% with no rounding at all | The difference must be in range, so the sum loses a bit. The massive token then lost its smallest updates |
| **That, and a small update is taken from its leading bits** | **0.47%**, which is what an exact stream gives | Chosen. A sum with a fixed unit already did this |
| That, with a typical gain of 8 in place of 1.5 | 0.49% | No gain |
| An exact stream, and exact updates and gated layers | 0.31% | Not built. A curve has one unit for all rows, and several curves would each need a fit |

A bias was still dropped beside a stream some thousands of times its size. No real model here showed that, but the test's small one was off by 11.5%. Biases now take the updates' path.

| | Before | After |
|---|---|---|
| `prepare` from the name, with 40 samples and `max_length=128` | Refused at 1.20%, with [other samples](cheaper-tokens.md#smollm2) perhaps | 0.74% |
| SmolLM2 in `make check-trained`, on like and unlike texts | 0.94% and 0.57% | 0.64% and 0.45% |
| GPT-2, likewise | 0.43% and 0.69% | 0.44% and 0.81% |
| The test's stream, with a value 3,000 times the others | 14% | Under 0.5% |

GPT-2 gained nothing. Its greatest error is the weights before its GELU, which have one unit for all rows. Nearly all of that error is the same in every logit, so each text is one draw.
Small random classifiers of Qwen2, Gemma 2, GPT-NeoX, OPT, Falcon, BLOOM and ModernBERT had errors of 0.03% to 0.08%. Encoders that normalize their stream have the same files as before.

**On a cluster** with default settings and two provers, five lone requests of 128 tokens took 30.6, 27.9, 16.8, 16.9 and 17.8 core-seconds over all roles, and 9 to 13 s. The aim is 30. The first two probably hashed keys. The other nodes take 4 to 6 of those core-seconds, nearly all by idling.
`prepare` took 332 core-seconds, and `model publish` 329.

## DINOv2 was kept in floats

The search for wrong scores shrinks a picture towards zero. With a deviation of 0.005, where a photograph has 0.5 to 1.4, one value of the embedding was off by 1.3% of the range. Fainter and stronger pictures were within 0.5%.
So the search was right. The only mark that caught the picture, for flat rows of a normalization, also marked every photograph. Finer products still missed, at 1.2% and 0.9%. [Two digits for each weight](bugs/fixed/KN6-quantized-models-gave-wrong-scores-with-no-mark.md) had once passed, and that last attempt was not traced again.

| Option | Verdict |
|---|---|
| Hold an embedding to its RMS error in the search | Not built. It would loosen the bound |
| **Mark a picture whose every channel spans only a few codes** | Chosen. It is written only if the search finds a miss. DINOv2 then takes the first precision that it tries, and none of 512 photographs and scans was marked |

The mark covers what the search found. A picture that is faint only in a part is not marked.

## A real token on a cluster

Each run is `bench --bulk 1 --provers 1` with one job of notes of 16 to 512 tokens, beside other work on the same cores. Every receipt verified.

| Model | Notes, and their tokens | Proved as | Core-ms a token, over all roles | The prover's | Aim |
|---|---|---|---|---|---|
| MiniLM-L6's shape, `--slices 8` | 200 and 30,679 | 1.24 times | **14.2** | 11.2 | 7 |
| | 300 and 40,377 | 1.24 times | **13.5** | 10.2 | |
| BERT-base, with a head after a mean, `--slices 16` | 100 and 12,326 | 1.27 times | **52** | 41 | 25 |

**Both aims are missed by a factor of two.** The other nine nodes took half a core whatever the load, so their share would be small beside more provers. BERT-base's job was too short to fill its batches of the longest classes.

The prover's profile is flat. Lookups take about a third, hashing 16%, products 8%, and the first forward pass 4%. Attention's scores are about half of all values in this mix, by counting.

| Tried | Gain | Verdict |
|---|---|---|
| Storing a product of activations by lines, and a whole line at once (05bf00e4) | Products fell from 11.3% of the profile to 10.8%. The stores' misses became the loads' | Dropped |
| Larger batches in the class of 512, which [again](lengths.md#measured) had one row each | At most 3% of the job | Not built. One row in 2 slices takes 5.9 core-seconds with its seal, and each of four rows in 8 slices 4.6. The planner's forecasts were 4.3 and 4.7, so it was little wrong |

Halving the cost needs fewer scores or a cheaper lookup, and the lookups are in the frozen format. What is left within the format is about 5% from [two softmaxes](cheaper-tokens.md#what-was-not-built), and 4% from running the model once.

## Live notes, again

`bench --scene notes --duration 45s` ran twice on one cluster at fd84e4f6, on 32 threads of Zen 3. The threads waited for their host for a quarter as long as they ran. No result was lost or wrong.

| | First run | Second | Aim |
|---|---|---|---|
| Live notes: median and p99 | 20 and **37 s** | 16 and **29 s** | p99 of 10 s |
| Refused: of 121 live notes, and of 130 in files | 25 and 80 | 13 and 80 | None |
| In-line calls: p99 | 2.1 s | 2.0 s | 1 s |
| Positions proved for each token of a live note | 1.51 | 1.61 | 1.5 |

So [the one run of 12.6 s](cheaper-tokens.md#measured) was not repeated, and the host's noise can't be told from the code's changes. The provers used only 13 to 15 of their 30 threads.
That was so before, when an in-line task paused a note's task on all of its prover's threads. Pausing only as many threads as the in-line task needs is the next thing to try.

## What was checked

`check-prepare`, `check-fitted` and `check-large` passed at e413d70b. `check-trained` ran model by model, and each passed. But GPT-2 and DistilGPT-2 with an `argmax`, which stay in floats, ran only 6 rows of each sort. Their first 256 rows were not done after over 30 core-minutes each, so the whole check takes well over the Makefile's two core-hours.
