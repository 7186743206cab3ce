# What the reviews tried, and found

These reviews came before those that found [the bugs of version 0.1.0](bugs/README.md). The latest comes first. The others were of earlier designs, so some of the mechanisms and tests that they name are gone.

## The last changes before 0.1.0

An independent review read the changes to the system from 623a9d9 to 1ee043d. It ran few tests, and no cluster. It found two faults, both in fixes made during that time. Each now has a test that failed before.

| Who | Could | Now | Test, under `internal/` |
|---|---|---|---|
| The first store, if it reaches the others but not its own address | Keep the cluster from starting for ever. Each of its rounds failed at the first call, and the others waited because it reported one | A store calls itself before it reports a round | `store/builtin/member/supervise_test.go` |
| A prover that is eight times faster than all the others | Stall a task and then offer no memory. Only it might have the copy, so a lone request failed | The copy waits for that prover only as long as the stall took to notice | `scheduler/plan/stragglers_test.go` |

These showed nothing:

- **The stores.** A convener that is dead or paused gives no report, and no round can begin without it anyway. The model's rules did not change, since the new wait only delays a round. The
  model leaves that wait out, so only the two tests in `supervise_test.go` cover it. Empty entries change nothing but the applied position, and a restore does not count them as newer. No old name of a file or column is left.
- **The gateway.** Its code was compared line by line before and after the split. Every route has the same access, charges and errors. A load that tenants share is keyed by the segment and the version, and each caller's row is still checked.
- **The proof system.** Compared token by token, the renaming changed only names, two panics' texts and three unused functions, and no new name captures an old one. A guessed step is used only if it holds the input.
- **The planner.** A copy that stays with its prover goes to one that already has that task, so no prover gets to check its own work.

Three small things were left. A panic in `quota.Loads.Do` would keep its tenant's lock. A client's probe that is never sent, for its own backlog, ends a gateway's exclusion. And
that backlog can make `TrySubmit` say busy of an ID that was accepted before, though a retry is safe.

The review also asked whether each fault test that had changed is as strict as before.

| Change | Verdict |
|---|---|
| Planted bugs follow their code (87ecf82, 88450c3, 365beb8) | The same edits. `four-versions` did not compile for a while, since `TestPlantedBugsStillApply` only matches text. At 1ee043d the edited packages of all 43 compile |
| New faults and planted bugs (36bdfd8) | Stricter. No fault or check was removed. A seed deals another order than before |
| The checker's audit (542da76) | Stricter, except that a missing shape now equals an empty one, and that `--except` can now leave out the last drill. Nothing in the project passes that flag |
| The planner's simulations (88450c3, 57cfd50) | The same limits, seeds and loads. The new cost of memory is zero in all the old ones |
| No ballast in tests' stores (14a3cae) | As strict. Both tests of the ballast still have a real one. A race in a drill now fails it |
| The follower's case sends 45 KiB, not 150 (14a3cae) | The same assertions over three pages, but **a lighter load**: 26 MiB, not 88. The heavier one had exposed the stores' collapse. A direct test now covers that, and failed three times of three with the fix removed. The 150 KiB were then restored |
| A test's gateway waits for its tokens (1333af7) | As strict. It does not wait if a store is stopped |
| `make check-race` leaves out `field` and `poseidon2` (d2ac41a) | No test changed, but **the detector sees less**: it misses a race on a buffer if one side is in those kernels |
| Power returns to a disk only once its loop device is free (1ee043d) | As strict. The same writes are lost, and a device that stays in use fails the run |

After these changes `make test` ran twenty times with no cached results, two at a time on 32 cores, and passed every time. A run took 204 to 450 s, and the longest included setting up a fresh clone.
Alone, `make test-short` took 22 s.

## A hostile prover, and a client that keeps its checkpoint

An independent review wrote a prover of its own, which is not kept, and ran it beside two honest ones, with a prover's certificate or with only the enrolment token.
Each cluster had one store, one gateway and a deadline of 30 s, and was offered 30 s of load. Every receipt and score was checked. Each figure is of one run, on one machine with
32 cores and a load average of 20 to 170. No wrong result was released, no honest prover was blamed, and no node crashed.

With a model of 950 parameters, 312 requests were offered. The hostile prover boasted of slots and memory wherever it was our own program.

| The hostile prover | Refused | Late | Failed | p99 |
|---|---|---|---|---|
| None | 0 | 0 | 0 | 5.1 s |
| One name, in seven runs: it sits on its tasks; also invents any forward pass that it gets; disputes every slice; reports every version broken; sends junk of up to 17 MiB and absurd offers; lies and replays; or answers 0.4 s late | 0 | 0 | 0 | 4.8 to 6.8 s |
| 20 names, new every 5 s, that invent forward passes and sit on the rest: before | 0 | 167 | 29 | 60 s |
| The same, after | 41 | 0 | 0 | 13 s |
| 20 such names that dispute every slice: before, and after | 2, 25 | 8, 0 | 0, 0 | 31 s, 14 s |
| 200 such names that sit on everything: before, and after | 50, 133 | 0, 0 | 0, 0 | 25 s, 15 s |
| After: 100 such names that send junk, 20 that fail every task, or 50 lasting ones that invent | 0 | 0 | 0 | 4.1 to 4.7 s |

With a model of 1.2 million parameters and honest provers of 520 MiB, 6,013 requests were offered, which is an overload. The table counts accepted requests that failed.

| Beside them | Before | After |
|---|---|---|
| One prover that boasts of memory, invents forward passes and sits on the rest | 954 | 0 |
| One honest prover with 7,680 MiB, which is killed | 2,019 | 0 |
| Six names that act as the first does, new every 5 s | 5,241, with only the rule of two provers | 0 |

These were fixed, each with a test in `internal/role/scheduler/plan/hostile_test.go` that failed before:

- **A batch could have a class that only one prover had the memory for.** A batch keeps its class, so nobody else could finish it. A class now needs two provers, and
  newcomers can't raise what two known provers allow. A prover is known if it was there in the term's first 5 s, or once a slice of its own has verified.
- **A task's copy could go to one new name after another**, each with twice the time. Only a first attempt now goes to a newcomer, unless no known prover suits.
  We first counted only verified slices. That changed how an honest fleet starts, and `TestAFloodFromTheStartOnProversThatShareCoresInSecret` failed, so those there from the start count too.
- **The scheduler kept the last offer of every name**, with up to 64 KiB of versions. 3,313 names in 30 s took the gateway to 1,085 MiB, against 435 with no attack. With those lists dropped,
  3,876 names took it to 669 MiB. A small record of each name still lasts for the term. A million names were not tried.

All of the planner's first 1,000 worlds pass with these changes.

With either credential we called 50 paths, some 40 of them real, on a store, a gateway and a prover. All but the provers' own calls gave 403 or 404, and a path with `..` only a redirect. By reading, a prover
gets inputs only for its own attempts, and they hold no seed, salt, tenant or ID.

`submit` kept one folder through a replacement of the log's key, a restore that lost a result, and a move to PostgreSQL:

| After | `submit` | `audit`, with a checkpoint from before |
|---|---|---|
| `keys replace log-key` | Went on with the old key | |
| `keys retire log-key` | Stopped with the old key alone, and at a kept checkpoint with the new key alone. Went on with both | Passed |
| The restore | Stopped and printed both checkpoints, until `--accept-new-log`, which set the old one aside | Failed if the checkpoint had the lost result, and otherwise passed |
| The move | The same, though nothing was lost. The guide to the move did not warn of that, and now does | Passed |

Not tried: the Python client, a hostile prover during an election, and names that each prove a slice before they turn. [SECURITY.md](../SECURITY.md#what-remains) has what remains.

## Asserted ranges, second witnesses, disabled checks and the level

An independent review took what the two reviews of the proofs below had left. It found no forgery, and no false lemma. What it found was in the tests and the documents.

**Asserted ranges.** All ten calls of `BoundedSum` were proved again by hand, for a hostile author as well as a hostile request. The blocked ArgMax's three were also run on every row of 2 to 9 places and three values,
below zero, above it and at the ends of 32 bits, and on files with masks, clips, extreme zero points and a product whose scores have different ranges. `make test` now proves that ArgMax in three shapes.
In a single run, 3,018 random and mutated files kept every range on 512 inputs each, most of them two levels of codes.

**A second witness.** `lower/search_test.go` lists every witness of a tiny slice, over the whole field. It knows the statements and no op. A statement that is affine in one unchosen element leaves that element one value
for each row of its table, and an index has a case for each row and one for the rest, so backtracking misses nothing. Fifteen instances cover every lowering, on every input if that is one byte, and otherwise on all combinations of a few bytes.
None has a witness with another output. Without any one statement the search finds one, or an element that nothing bounds. It takes one request, so it does not try a forest's features from another; a test by hand does.

**Disabled checks.** `make mutate` now takes the seal's checks, the names' and the log's too, which makes 143. The Python verifier's 54 were tried in a single run, which repeated each refused trial without the check that refused it.

| Not missed by a test | Now |
|---|---|
| That a seal's tape passes on an assertion about public values, as its first two proofs of work are | `veil.TestATapeStillChecksWhatIsPublic` |
| That a hash's swap is a bit. Only the checked-in receipt missed it. The forgery aimed at it had been incomplete since the table began to define its input from the state, and was refused for another constraint | The forgery inverts that definition, and is accepted without the check |
| A card's level with `hiding` or `pad_grind` | `receipt.TestBadCards` |
| 26 of the 37 in `receipt/logproof`, by the tests of the log and the audit. Among them were a checkpoint's origin, the proof that one checkpoint extends another, and the verdict on a failure's inclusion file | 21 have tests in the package. The other 5 are repeated by a later comparison, and the tool lists them |
| 11 in Python, among them a request with one input too many, and base64 that is not canonical | `test/reference/changes_test.go` |

The tool disables only conditions under which a function refuses, so it does not see one under which a function accepts, such as a checkpoint's number of lines.

**The level**, written out afresh from section 10 with the exact bias of each limb's bits, for the 60M model's card:

| | Slice | Ends | Join | Root | Seal |
|---|---|---|---|---|---|
| Ours | 100.008 | 100.008 | 100.015 | 100.029 | 100.220 |
| Afresh | 100.023 | 100.023 | 100.026 | 100.037 | 100.220 |
| The weakest round | first queries | first queries | first queries | last oracle's fold | first fold |

The root's level was redundant in the card for soundness, since the seal's key pins the root's shape and `verify` still counts it. But nothing else outside the Go source had its parameters, so an auditor could no longer compute
a receipt's level. The protocol now has them, and a test holds it to the code.

**The longest receipt** of the 60M model was 198 bytes over 110 KiB. It is now [47 under](seal.md), and a test holds it there.

## The service, on both kinds of storage

An independent review took what the earlier ones could not: the two stores, enrolment and the replacement of keys, tenants' limits, calls of several rows, and restores.
It read that code, and attacked clusters of two gateways and two provers on one busy machine. No wrong result was released, no tenant read another's request, and no
acknowledged request was lost without `--accept-loss`. These were found and fixed, each with a test that failed before:

| Who | Could | Now | Tests, under `internal/` |
|---|---|---|---|
| A tenant, on PostgreSQL | Depose the scheduler, and have others refused, by asking for the checkpoint. Each call was a commit, and commits take turns | Callers share a reading of the head, and at most two readings of a value run at once | `gateway/results/results_test.go`, `gateway/latest/latest_test.go` |
| A tenant, by no intent | Get 400 for an `infer` of several rows that had been accepted, by sending it again after a switch to other inputs | The first row's version is used | `gateway/inference_test.go` |
| The thief of a token | Collect results for ten minutes after its revocation, by a wait that he had begun. A wait for many may name IDs that are yet to be used | A wait's token is checked again at its end | `gateway/tokens_test.go` |
| The thief of a store's folder | Issue a token to the tenant "the admin". It had the admin's rights, and outlasted every replacement of a key | The stores can name only tenants. The guide says to replace the tenants' tokens too | the same |
| An operator | Bring back a retired admin's token, enrolment token and log key, with exit 0, by renewing certificates from an old copy of the folder | A gateway refuses secrets that have nothing in common with its own | `rpc/keys_test.go` |
| | Undo an acknowledged switch with no flag, by running `restore` again on a running cluster on PostgreSQL that had yet to accept a request | It is refused | `store/external/load_test.go` |
| | Leave the gateways at odds for good after a restore: one that kept its data refused a revoked token, and one that did not took it | Gateways give the stores what those have lost | `gateway/restore_test.go` |
| | Cut a running gateway off, by replacing a store and later going on. The gateway started afresh with the old address and generation | It keeps the stores that it has learnt of | the same |
| | Lose a new token from `cluster.json`, if `store replace` was running at the time | That takes the folder's lock | `deploy/replace_test.go` |

In the first attack one tenant kept 3,000 calls open for 14 s, and another sent 20 requests. With no attack a `PUT` took 11 ms at the median. The load average was 120 to 160 on 32 cores.

| Storage | The other's requests refused | Its median `PUT` | Its slowest result | The scheduler |
|---|---|---|---|---|
| PostgreSQL, before, twice | 8 and 9 | 6.6 and 7.1 s | 14 and 17 s | deposed both times |
| PostgreSQL, after | 0 | 0.16 s | 11 s | stayed |
| Built-in, before | 0 | 0.28 s | 8 s | stayed |

These held:

- On PostgreSQL, 1,500 readers of an unknown ID, 1,500 of the list of models, and callers that hung up within 25 ms, in the midst of commits. The other tenant was never refused.
- Forty calls of 1,024 rows at a time. The other tenant's slowest result took 10 s. With `--rate 20`, 261 rows were accepted in 14 s over two gateways.
- A restore of one store of three, which rejoined and lost nothing; of two, which the third followed under a new origin; and from two different backups, of which the newer won.
- A move to PostgreSQL while the stores ran, into another cluster's database, or from an old backup without the flag: each was refused. After a move that followed new keys, `fsck` and `audit` passed.
- The operator's old certificate, after the authority was replaced.

By reading alone, a prover's or replica's certificate reaches no call of a store or between gateways, and the enrolment token gives nothing but such a certificate.
This review ran no hostile prover, which [a later one](#a-hostile-prover-and-a-client-that-keeps-its-checkpoint) did, and it left the promotion of a standby to the checker.

Left as they are:

- The keys of an old folder still pass if it was copied between a replacement and its retirement, or if they are copied to the gateway by hand.
- A gateway with no saved tokens refuses no revoked prover until it has read the stores, which it tries every 300 ms.
- A `PUT` or `infer` that was waiting when its token was revoked still gets its own result.
- A tenant that a thief has written into the stores stays until it is revoked, and no command lists the tenants that the stores know.

## The first hour, as a newcomer

An independent review began with only the README. It worked as an insurer, a data scientist with the wheel and no Go, a regulator and an operator, with its own
forest, logistic regression and perceptron on the claims data. The demo, the trees' notebook, both pages, both verifiers, the audits, a restore and three replacements of keys worked as written.

| What stopped or misled it | Now |
|---|---|
| A claim that was submitted in a CSV file could not be tied to its receipt, since `salt` and `verify` read only JSON | `salt --receipt` finds the claim in whatever was submitted |
| A second `prove` into one folder replaced the first's receipts, and said nothing | It warns. Refusing would stop a notebook's cell from running twice |
| `prepare` took a NaN that the model does not impute, could measure no error, and so doubled the weights | It names the row and the column |
| A data frame was refused if it had spare columns, or if the model had one input for all | At first only the error changed, since Python did not know the model's inputs. It now reads them from the file, the receipt or the cluster (`model inputs`), and follows the rule for CSV files |
| `fsck` called a backup a running store. An unknown tenant was a `KeyError`. A model that a tenant may not use was "not published" | Each says what is so |
| The insurer's guide showed no request, and did not say what to ask the operator for. The README led to no guide to Kubernetes or keys | They do |

One thing was left. `submit` backs off for up to 16 s, so under a limit of 5 a second it keeps nearly that pace until its last claims: 300 took 92 s, and 30 took 25 s.

Of ten comments picked at random, it could explain seven after one reading. The other three, on a WHIR constraint, a view's indices and Poseidon2's reductions, are rewritten.

`make release` gave the same bytes three times: twice in one clone, and once in a clone at another path with another umask. All were on one machine.
Without Go, `pip install` of the source fails, and says that it needs Go.

## The fault tests, after the rebuild

An independent review compared the fault tests with those of 23ac7a9, and restored what had become less strict.

| Tests | What had been lost | What restoring it showed |
|---|---|---|
| The planner's simulator | Answers took no time, and sustained load could be padded | Admission counted an open batch's fixed cost twice, and refused part of a trickle in 9 seeds of 30; now in none. Padding was 2,000 to 7,000 rows in each of 12 seeds. With a penalty of a tenth, 10 have none; a twentieth was too little for the test |
| The stores | Terms after damage, five stores, flips in tables, and digests by majority | Nothing |
| Random ONNX files | The share of an output that may differ had grown from 5% to 40%, and the margin twentyfold | Nothing in the first 4,000 files, which are held to 5% again. Only a softmax or a normalization gets the wider margin. In 80,000 files, 11 outputs of 19,249 passed 5%. File 59707 fails the loosened limits too, probably because a softmax lands on 16.50004 codes and later nodes enlarge that rounding |
| The slice's forgeries | Padding that balances a lookup, a gate's fourth leaf, and another key or statement | Nothing |
| The planted bugs | `stale-read` shows only if gateways also pick stores at random | Nothing. The bare bug now has a test of its own |

`groups-never-grow` is no longer planted, and `coalesce`'s test catches it. `four-versions` runs with a deadline of 90 s in place of 40, as the real bug did.

The review then undid 56 fixes of known bugs, one at a time. Four were not noticed by the tests run against them: an audit with no model, slow stores that mean 429, a busy request that
keeps its values, and the bound on a prover's streams. Two were noticed only by chance, in a checked-in receipt and a random world: values that saturate alike, and provers that share cores in secret.
Each now has a test that fails without its fix. With eight such provers on one core, the simulator's p99 was still 45 s against a deadline of 40.
Segments had neither a version nor an example, and now have both.

## The seal's zero knowledge, the log, the verifiers and the importer

This review took what the next one below had left out. No false receipt verified, and nothing was learned of another tenant's claim, score or row. These were found and fixed, each with a test that failed before:

| Who | Could | Tests |
|---|---|---|
| An operator | Drop a request, and later slip a result with no row into a segment under a kept checkpoint. It has no leaf, so an audit of a later period took it for the acceptance's outcome | `internal/tool/audit/log_test.go` |
| | Move a segment out of the audited period under a checkpoint, by 2^64 nanoseconds, which an entry can't see | the same |
| | Date an unapproved model's result into a closed period, if the regulator had kept the head that `audit` prints and not a checkpoint | the same |
| | Have `audit` count a result whose receipt `verify` refuses, for its tenant, its ID or a digest that isn't canonical | the same |
| | Tell a client that a request had failed, whatever the log held | `client/log_test.go` |
| A model's author | Reach other leaves than ONNX Runtime, by integers past 2^53, powers and reductions of integers, a NaN in `ReduceMax`, or a double's `Exp` or `Pow` beyond e^±200. The root of a double 0 was not 0 | `internal/ml/importer/extremes_test.go` |
| | Pick another row of an embedding, by subtracting or comparing two integers past 2^24; or normalize at a scale whose squares leave float32 | the same |
| Nobody, by intent | The browser showed the `INT64` output 1073741824 as 1073741800, and shortened an `FP64` as if it were a float32 | `test/users_test.go` |

**Zero knowledge.** The code was read against each condition of the protocol's section 12, and the settling's two clear values were derived again. The new test of [a whole proof](seal.md) found no leak. What a tenant does learn
is volume, as `SECURITY.md` says, and now also lists the number of failures in its segment. A salted card's `levels` took three values over twelve small models of one shape. That matters less than the ports' scales, which
are calibrated floats and no more hidden. `model inspect` had said that a salted card confirms no guess, and now says what it does confirm.

**These found nothing.** Go and Python read 20,000 odd request files alike; the browser and the Python client run the Go parser. By reading, Python refuses some files that Go takes, for nesting or integers too large for its parser,
and it takes an inclusion file with a bad signature before a good one. Forks, shorter logs and repeated IDs were refused. Both Poseidon2 vectors are those in Plonky3's repository. The tests reach every statement of the vector kernels on a processor with
AVX-512, and the fuzz targets of the field and the hash ran for 25 s each. Softmax, ArgMax, `Where` and attention agreed with ONNX Runtime at extreme scales and inputs, but for ties; they were among 401 random files, with the normalizations. So did
casts and index arithmetic in 467 more, but for the finding above and three files whose pairs of quantizations ONNX Runtime seems to merge.

**Left as it is.** An int64 that is computed after the trees doesn't wrap, and a normalization with an ε of 0 gives 0 for NaN; both are documented. The lemmas of softmax and normalization were read again,
and 120 such files were proved on extreme rows and gave what `model run` does. No second witness was searched for.

## The slice argument

A review attacked the specification before there was code, and found two forgeries in it ([the journal](slice-argument.md)). A second reviewer then read the
verifier's side of the slice argument, every lowering, the lookups, the commitments, the circuits' feeds and the seal. These were found and fixed, each with a test that failed before:

| Where | What was wrong |
|---|---|
| Pairs | The table of an index's low part was clamped at the greatest 32-bit value, so a forged slice proved 0 where the truth was 100. It took a model built by hand; no ONNX file was found that reaches it |
| The importer | A product whose scale is zero, or underflows, gave probabilities of −1 in a softmax, and that model could be published |
| The statements | A link could be listed twice, which left its second commitment free. The compiler never did that |

These found nothing. Exact 64-bit arithmetic stayed within the proven ranges of 2,500 random programs and 685 imported models with softmax or normalization. No seal verified under another
class or cut. An audit by ranks, on 36 slices and two circuits, asked whether any word of a proof could cancel an earlier lie. It flagged the words of two sum-checks, which the reviewer argued
sound by hand. The security level, computed anew from the theorems as the protocol states them, agreed on 32 profiles.

That review did not cover the kernels, Poseidon2, the log, or the Python and browser verifiers. It checked the seal's zero knowledge only by reading.

## The proof system

**Commitments and the transcript.** Tried: a false evaluation that only one of a word's four conjugates shows, errors placed
to hide from stratified queries, and inverting the hash. No forgery came of them. The protocol's text was corrected in three
places: `compress` has fixed points, so it is `P` that is assumed random; only a tree's fixed height keeps a leaf from passing for a
node; and the level rested on an unstated lemma about interleaved codes.
A second review, after the work on speed, ran Poseidon2 backwards from extreme states at every step to make processors disagree, tried 150 random
mixes of strata, rates and pruned encodings, and compared the constants of width 24 with Plonky3's. Nothing came of them. Found and fixed: a hostile
card's `strata` could make `verify` run for ever, or pass one query for 100 bits. Both reviews [recomputed the level with soundcalc](security-level.md).

**Forgeries.** Tests play a cheating prover against every check, and fail if any one check is [disabled](forgeries.md). No false
receipt verified. Found and fixed: a formula taken from the wrong theorem left the root at 95.5 proven bits, and a hostile card could
make `verify` allocate gigabytes.

**Layers and their tables.** Tried: balancing a wrong activation with a list's padding, and pairing every run with every offset in 400 random
models at the accumulators' limits. No forgery came of them, and 8,824 random ONNX files gave what plain arithmetic does. Found and fixed:
the importer made wrong steps, which proofs would have vouched for, if an unquantized product was the exponent of a negative
number, or was multiplied by infinity.
After the speed work a second review tried trading results within a gate of four leaves, and pairing every run with every offset in 600 layers of up to
259 marks, 108 of them with as many as their spread allows. No forgery came of them. 265 random models, in batches of 16 to 16,384, gave the same proofs
with AVX-512, AVX2 and plain kernels. Found and fixed: no test of the layers failed if a gate's two challenges were made one, which lets two requests trade results.

**Circuits, joins and the ends.** Tried: changing single inputs and hints of a recorded verifier, against a separate tally of the key's
addresses and weights; trading words between two feeds; and ports that share a tensor. Padding, links and spans were checked by reading. No forgery
came of them. Found and fixed: a model with hundreds of inputs was given sizes of batch whose join needed up to 53 GiB, against a limit of 6.
After the speed work a second review tried lean rows that pass for padding, and so hash without round constants; the feeds' forgeries on lean tables; the tally again, with wide hashes; and joins
given junk. No forgery or panic came of them. Tables of 25 heights up to 4,097 gave the same proofs with AVX-512, AVX2 and plain kernels. In 6,000 random orders of events, a prover whose
junk was left to its joins got no honest prover blamed and no batch stuck. Found and fixed: a slice that was being read when its prover was caught stayed unverified until its join.

**The seal.** A review attacked its prototype, and found no forgery and no leak. It did find that a seal which binds only a hash of the root's key proves nothing, that masks
could repeat under two keys, and that keeping the raw digest would undo salts. The present code was written to its conditions, with [a different settling](seal.md), which the latest review covers.

**The receipt.** A reviewer who had read no Go wrote a second verifier, in Python, from sections 1 to 7 of the protocol and Plonky3's Poseidon2.
On its first run it accepted the checked-in receipt, and it rejected 500 changed copies. It ran no readings or stages, whose series the page lacked;
those and the orders that had to be guessed are now written down. It is not kept, but a later one, written in the same way, is: [reference/verify.py](../reference/verify.py). No false output verified. Found and fixed: a request file with
both `data` and `DATA` showed one claim and matched the receipt of another; an operator could prove a tenant or ID with hidden or control
characters, which reached the page and `--json`; a card could have a root key that isn't canonical; and an audit kept up to 4,096 unproved cards in memory.

After the changes for speed, receipts of all eight size classes, from before and after, passed both binaries and another such verifier in Python. The new reader of
requests was held against the old on 2.7 million texts. The client still checks each receipt of a shared wait against its own ticket, and remembers a root proof only
under its model, batch root, size and bytes. No false output verified. Found and fixed: a gateway that had just started could send a shared wait through the whole log;
and the new code took a card with `wide`, and JSON one level too deep, which the old refuses.

## The service

The gateways, the scheduler, the provers and the stores' ports were read, and then attacked: on a cluster of six processes on
one machine, and for a prover's slower games, in the scheduler's simulation. Nothing found could release a wrong result or show
one tenant another's request. These were found and fixed, each with a test that failed before
([measurements](attacks-on-the-service.md)):

| Who | Could | Now | Tests, under `internal/` |
|---|---|---|---|
| A stranger | Stop the stores, by opening sockets until they had no files left | Strangers' and provers' connections are bounded, and the oldest closed | `rpc/listener_test.go` |
| A prover | Fail a whole batch, and have honest provers blamed, with one valid slice whose commitment nobody else can reproduce | The writer is redone too, and only the outvoted are blamed | `scheduler/plan/hostile_test.go` |
| | Fail a batch after an election, or check its own forward pass, by saying that it had kept every task | That is believed once for each task | the same |
| | Make work late by boasting of slots, by stretching the time expected of the root, or by making itself the source of every boundary | Slots are capped at the median, a slow prover makes way, and a chunk's author is asked first | the same |
| | Count as capacity for ever by restarting, and never loading the model | The time to load is not renewed | the same |
| | Take three of the scheduler's cores with bloated heartbeats | Calls are charged by their size | `scheduler/hostile_test.go` |
| | Go on reading claims and weights for the 20 years of its certificate | `sliceproof prover revoke` | `../test/revoke_test.go` |
| A tenant | Take all of a gateway's cores and 2 GiB with small gzip bodies, or hold megabytes uncharged in every wait | It parses one body at a time, and is charged for values, outputs and headers | `gateway/hostile_test.go` |
| | Turn others' results into 503s by asking for many old ones | It has one batch loaded at a time | the same |
| | Set off the operator's alerts by hanging up, which counted as `unavailable` | It counts as `abandoned` | the same |

These held. A request's tenant comes from the token alone, so no answer, receipt or shared proof can be had for another's ID, and
a lookup never touches another's records. A prover's certificate is refused on every path of a store that was tried, Raft's
included, and can't deliver another prover's task. A prover's words reach the log clipped, and the pages never as HTML.

## The changes for speed

An earlier design of the stores, the wait for many requests and the scheduler's shortcuts had a review of their own. It ran the checker
against them, and against a build whose views are delayed and reloaded at random and whose transactions come seconds late. That showed no
second outcome, lost request or stale version. Found and fixed, each with a test that failed before:

| Who | Could | Now | Tests, under `internal/` |
|---|---|---|---|
| An operator, upgrading | Get honest provers banned, by leaving an older release's model active | A manifest names its protocol | `proof/complete_test.go` |
| A tenant | Hold a whole batch, uncharged, in each call that it read slowly; and search the log on all cores | An answer is encoded and charged first; one search at a time | `gateway/hostile_test.go` |
| A prover with a good record | Have junk that took no time measured as work, and its junk in other batches kept after it was caught | A hasty slice is verified at once, and so are all of one who is caught | `scheduler/plan/unchecked_test.go` |

## Shortcuts, listings and memory

A third review took the archive's shortcuts, reads without a round, the listing in stretches, the gateway's memory of results, the word of
tokens, held probes and the bounds on memory. These attacks found nothing:

- Three stores were paused, killed, damaged and given old disks under load, with 31 followers listing at different times. None missed a request
  or kept a decided one, and no outcome read differently twice. One run had a store of the release before.
- 5.8 million lookups went through a ring of 64 shortcuts that was being overwritten, while files were damaged and the index rebuilt. None was wrong.
- Provers with 64 MiB, one of which stalled a fifth of its tasks, gave all 400 results in time. Proofs kept their bytes when every page of an arena was trimmed and then
  filled with junk. Hashes made side by side were the plain ones, with all three kinds of kernel.
- A revoked token was refused within 50 ms, also with a store paused. Only a store's certificate gets a probe held.

Found and fixed, each with a test that failed before:

| When | It could | Now | Tests, under `internal/` |
|---|---|---|---|
| The stores were restored from a backup, and a gateway ran on | Go on giving a forgotten result, whose ID was free again | A gateway that sees the log get shorter forgets what it had read. Restart them all the same | `gateway/restore_test.go` |
| A tenant waited with `POST /v1/receipts` | Keep those waits for ten minutes while memory was short and others' were ended; fill the log by asking for a withheld result | They are charged as others are; one line a second | `gateway/limits_test.go`, `gateway/receipts_test.go` |
