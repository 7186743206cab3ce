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
