# Jumps in a transformer, and what an export loses

**The problem.** In norm-scaled rows every function was a table of a rounded value. So `age > 65` was true of 65, and a small amount lost its logarithm. A module's export also differed from the module in ways that few samples show.
Each fault passed a comparison on the samples.

## Functions of a feature

| Option | Verdict |
|---|---|
| Refuse every jump | It refuses `amount > limit`, which is an ordinary rule |
| Mark the results beside each jump | Every claimant of exactly 65 would be marked |
| Read a feature's 32 bits, and interpolate in the proof | It keeps the constants secret. But it needs a table of jumps for each cell, and can't hold `Floor` of a large amount. Not built |
| **Let the card compute the function** | Exact in the model's own types, and what calibrated files do. It shows the function's constants |

The card stops at the last step that is not linear, and at any gain or bias for each column. So a scaler's or a layer's weights stay in the proof.
A single integer result with few values stays exact, so that rules can be combined.

## Other jumps

A jump of a pooled activation, and a last `ArgMax`, get a margin of twice their operand's greatest error. We thought of a margin from the layer's norms, which needs no run. But those bounds are loose after a head's first layer.
The error is therefore measured, with one more file that ends in the operands. Only a model that has such a step pays for that.

A jump in each token is refused. A note has hundreds of such values, so nearly every result would be marked.

## The export

The exporter's optimizer is left out. Changing the graph so that ONNX Runtime refuses a negative index would have put a function before every embedding, which the rules for tokens don't take.
So the graph stays, and what the module requires is listed beside it.

Our first comparison on made rows refused every model of Hugging Face's that has a mask. It was right: for a query that sees no key, PyTorch gives zeros and its export the mean of the values.

## The generator

`random_lengths.py` draws ONNX files: models of lines in floats, and transformers with features. `random_modules.py` draws modules of rows, lines and notes. Each is prepared on 2 to 40 samples, and then gets 24 to 69 odder requests.
`make check-unseen` runs both. They draw from lists of steps that we wrote, so they show nothing of a step that is in no list.

| | Models | With an unmarked difference | Listed kinds refused | Other kinds refused | Later requests marked or refused |
|---|---|---|---|---|---|
| ONNX files, seeds 1,000 to 3,999 | 3,000 | 0 | 15 of 2,402 | 499 of 598 | 11% |
| Modules, seeds 0 to 999, 1,000 to 1,599 and 2,000 to 2,599 | 2,200 | 0 | 1 of 1,413 | 447 of 787 | 23% |
| ONNX files by 0.3.0's Python, seeds 3,000 to 3,399 | 400 | 49, and 12 crashed | 83 of 329 | 55 of 71 | 5% |
| Modules by 0.3.0's Python, seeds 0 to 149 | 150 | 92, and 8 crashed | 3 of 101 | 19 of 49 | |

A difference counts from 0.1% of the spread in floats, and from 10% in norm-scaled rows. The later requests are odd on purpose, and the model itself refuses many.
The modules' first 150 seeds were used while the fixes were written. One module failed on its own samples, and is no longer drawn. The runs were made in six parts, between the last few fixes.
Nearly all the listed refusals are of one head, three layers deep, whose error is about the tolerance. 0.3.0 refused most of those too.

The generator missed a sigmoid of the difference of two amounts, a crowd of one code, and an empty mask in a model that is kept in floats. Reading and an independent test found those.

## What it costs

With `max_length=512` on a busy machine, MiniLM took 25 s for 0.3.0's 21 s, and SST-2's DistilBERT 33 s for 40 s. Their errors and their rows' costs are unchanged. The generator's models took 4 to 5% longer in all, and the worst small one 2.7 times as long.
