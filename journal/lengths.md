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

Since [PRF6](bugs/fixed/PRF6-a-receipt-showed-another-tenants-length.md) a request moves only to where one of its own tenant waits.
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

## Measured

Each figure is of `bench` with the model `notes`, which has eight classes of length. Every receipt verified, and every score equalled a plain run of the model.

| One bulk job | Zen 5: one prover on 4 cores of a busy machine, `--slices 8` | Zen 3, with AVX2: six provers on 32 cores |
|---|---|---|
| Notes, and their tokens | 187 and 29,747 | 796 and 120,364 |
| Positions proved for each token; the aim is 1.5 | 1.25 | 1.22 |
| Core-ms a token, over all roles; the aim is 7 | 16.9 | 32.1 |
| Of that, the provers' | 15.1 | 30.1 |

The cost model itself puts a full batch at about 9 core-ms a position in the class of 512, and 5 in the short classes. So this mix can't reach 7 until attention is cheaper. The Zen 3's cores also waited for their host for 10 to 14% of the time that they ran.

| `--scene notes --duration 50s`, twice on that Zen 3 | First run | Second, on the same cluster | Aim |
|---|---|---|---|
| Live notes: median and p99 | 23 and 43 s | 19 and 45 s | p99 of 10 s |
| Live notes refused, of 124 | 36 | 29 | none |
| Notes in files refused, of 140 | 90 | 90 | none |
| In-line calls: median and p99; none was refused | 1.20 and 2.30 s | 1.13 and 1.78 s | p99 of 1 s |
| Positions proved for each token of a live note | 1.55 | 1.55 | |

That machine is too slow for the scene. At 4.8 core-seconds a note even in bulk, five notes a second need 24 cores, and the in-line calls need 8 more. Nothing that was accepted took over 53 s. The scene was not run on 32 cores of Zen 5, where a note costs about half as much.
Publishing the scene's seven models took 60 s there.

Two things are unexplained:

- In-line calls did not keep their second beside the overload. Their waits were not divided into steps.
- On the Zen 3, the class of 512 had batches of only one row, even with 72 bulk notes waiting. That is about 13% of the job's predicted cost. It did not happen on the Zen 5, nor in a simulation with the model's own classes.
  A guess is that the class took its fixed cost for nearly nothing: the planner expects a cold key where another length has hashed it, and batches of one row can't tell fixed costs from rows. One estimate of the costs for all of a version's lengths would cure that.

## Preparing

`prepare` works on fixed shapes. So it writes the model at two prime lengths, frees each file of its length, and requires the two to be equal. A dependence that it doesn't understand then shows as a difference.
With both of PyTorch's exporters, a mean, a sum, a maximum, softmax attention over the lines, `logsumexp`, a masked mean, a standard deviation and a count all equalled ONNX Runtime's run of the new file in every bit. The last position, a table of positions and self-attention are refused in floats.

A rule that holds only in a band of lengths escaped both that and [the ladder](as-a-new-user.md), and gave wrong scores with no mark.

| Option | Verdict |
|---|---|
| Run both files at every length | 131,000 tokens at 512. It would still miss a rule that needs both a length and a certain token |
| Follow the length as a symbol | Every operator would need a second rule, for its shapes |
| **Convert the model again at every length, with no request** | Chosen. Shapes must follow a few laws, and each constant that meets the request must be a corner of the longest. Like nodes of different layers are converted once |

It found one more fault. A transformer's mean of integers, such as the share of its tokens that are unknown, was divided by `max_length`. The ladder saw that only if its one sample had such a token. It is now refused.

## What went wrong

- The first cluster that was given a transformer failed its trial. The importer shared equal constants within the longest program, and `Decode` did not. Both the encoding's references and a slice's statements go by that sharing. No small model of the tests had two equal constants.
- While the longest class was on trial, the next began a trial of its own, since it had no costs yet.
- A short request that filled a long batch's padding was billed an equal share of it. It now pays by its own class.
- Counted one by one, the classes could look like many quiet versions, whose requests wait four times the target.
