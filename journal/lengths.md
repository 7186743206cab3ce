# One version for every length

A transformer's version had one length, so a note of 20 tokens paid for 512, and the client had to pad it. A claim with a varying number of lines had the same trouble. The aim was one commitment for every length from 1 to N, at no more than 1.5 times the requests' own positions.

If a class could change a result by its padding, a scheduler could choose among results by choosing the class. So the importer must guarantee that all classes agree, for any file and any codes. [protocol.md](../docs/reference/protocol.md#91-classes-of-length) has the argument.

## Telling a program the length

| Option | Verdict |
|---|---|
| A number among the codes, and an op that asserts n ≤ L | Not built. Every op is total, so that no request spoils a batch, and this one would not be. Codes after n would also be free, and each op would have to ignore them |
| **A 1 before each position's codes, and zeros after the last** | Chosen. It costs a byte a position. The input commitment absorbs the codes from the last to the first, so a short class starts from the constant state that the missing zeros give. That refuses a longer request with no new statement, and hashes only the class's own codes |

## What the padding holds

| Option | Verdict |
|---|---|
| Zeros, or whatever was sent | A zero may divide, overflow or raise the flag, so each op would need a mask |
| **Copies of position 0** | Chosen. A copy computes what position 0 does, so it changes no maximum and no flag. Only sums need a mask, which the importer adds itself |

A sum of floats rounds within a window that depends on its number of terms. That window is now fixed by N and not by the class.

## Naming a class of length

A task, a member, a batch's record and a receipt all name a cut by its slices. A new field would have changed each of those formats, and both verifiers' parsers. The length went into the cut's number instead, as slices + 65,536·L. The price is that those fields are still called `Slices`.

## The planner

| Option | Verdict |
|---|---|
| A length in every forecast, menu and price | Not built. It would touch most of the planner |
| **Each class is a version, with a queue, costs and a price** | Chosen. Admission, the tenants' fair shares and `provers_wanted` then price by length unchanged. A tenant's rate still counts requests. The longest class is placed, tried and judged quiet for them all |

Separate queues alone pay a batch's fixed cost for nearly every note. So a queue joins a longer one's open batch if that is cheaper than its own, and every batch fills its padding with shorter requests.
In `TestABatchPaysForItsLength`, a simulation with 7 core-ms a token and about 3 core-seconds a batch, live notes of 16 to 512 tokens cost so many times their own tokens:

| Notes a second | Six classes | One class of 512 |
|---|---|---|
| 0.3 | 4.1 | 5.6 |
| 2.5 | 3.1 | 4.0 |
| 15 | 1.7 | 3.9 |

So classes save little on light live traffic, whose cost is the batches' fixed one.

A job is admitted at the price of its mean line's class. That can be up to twice too much. A mix of very short and very long lines can cost more than that price, since attention grows with the square of the length.

## Which classes

With lengths that are equally likely in each octave from 16 to 512, powers of two prove 1.39 times the notes' tokens. Half of all tokens are then in the top class, where attention makes each dearest.
An axis need not be a power of two. On a busy machine `BenchmarkTokens` took 11.2 core-seconds for four notes of 192 tokens and 14.0 for 256, and 14.3 for two of 384 and 19.3 for 512. So `prepare` adds two classes between the dearest, which makes it 1.23.

## What the classes cost

For MiniLM-L6's shape with six lengths, on four busy cores:

| | One length, 512 | Six |
|---|---|---|
| `model commit`, core-seconds | 24 | 214 |
| Its peak memory | 1.5 GiB | 2.1 GiB |
| Classes in the card | | 179, in 22 KB |
| The manifest | | 10 MB |
| The compiled model, on disk and in a prover | 46 MB of weights | 47 MB |

Equal constants are held, stored and committed once, and a shorter program is cut where the longest is. So the slices' keys took about a tenth of the time. The rest is the joins' circuits, which differ in every class, and a short length has more sizes of batch than a long one.
Leaving out a short length's classes that a coarser cut beats should save about a third. It was not tried.

## Preparing

`prepare` works on fixed shapes. So it writes the model at two prime lengths, frees each file of its length, and requires the two to be equal. A dependence that it doesn't understand then shows as a difference.
With both of PyTorch's exporters, a mean, a sum, a maximum, softmax attention over the lines, `logsumexp`, a masked mean, a standard deviation and a count all equalled ONNX Runtime's run of the new file in every bit. The last position, a table of positions and self-attention are refused in floats.

## What went wrong

- The first cluster that was given a transformer failed its trial. The importer shared equal constants within the longest program, and `Decode` did not. Both the encoding's references and a slice's statements go by that sharing. No small model of the tests had two equal constants.
- A short request that filled a long batch's padding was billed an equal share of it. It now pays by its own class.
- Counted one by one, the classes could look like many quiet versions, whose requests wait four times the target.
