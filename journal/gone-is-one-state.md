# Gone is one state

## The problem

An outcome can expire, be erased or be given up, and a given-up one can come back. Each reader tested for those by itself, and most had forgotten one: the listing, `known`, a job's results, the index of its lines, the waits, the usage and every client.
Two more bugs gave one ID two outcomes. Independent tests of the stores, of the API and of the core found them all.

## Readers

[`results/entries.go`](../internal/role/gateway/results/entries.go) is the one place that tells a gap from an error. The listing, a job's runs, its index of lines and the waits all go through it. `known` asks only the index.

| Option for a gap in a job's results | |
|---|---|
| A line in the stream for each gap | One call for the whole job, but programs that follow 0.3.0's description would meet a line with no outcome |
| **A refusal that counts the lines, as an expiry has** | A call for each gap. A job of mixed lengths may have thousands of gaps for one lost segment, and is then slow to fetch |

The listing could leap over the keyring's losses. It would then hide a segment that has come back, so it asks for each, and a page ends after its usual time.

At first `ErrLost` was the operator's word, even with the log's key. That let a gateway deny any accepted request, so the client now [asks for the notice](bugs/fixed/FXG3-a-denial-passed-for-a-logged-loss.md). The folder keeps the signed acceptance, which an audit holds against the notices.

## When the state may forget an ID

| Option | |
|---|---|
| Save the index every 16 segments, and not every 256 | Sixteen times as many flushes, and each costs more as the index grows ([flat-costs.md](flat-costs.md)). Not tried |
| A write-ahead log for the index | Another copy of each ID, in files that Pebble recycles and that expiry would have to reach. Not tried |
| Forget just what the proposer has saved | One command in 256 would delete the IDs of 256 segments. Not tried |
| **Keep 256 segments more, and never pass what the proposer has saved** | The state holds the IDs of 288 segments in place of 32 |

Each lone ID takes 65 bytes of the state, and a job's line none. With 2,048 in each segment the state grew from 4.3 to 38.5 MB, and applying a commit from 105 to 189 ms. With 64 it grew from 0.14 to 1.2 MB, and commits were no slower. That is one run of the state alone, on crowded cores.

## Gateways' caches

A gateway read the keyring every 10 s, and its caches never looked at the losses. Now each lease has the serial number of the keyring's list of losses. A gateway drops its caches before a lease with a later number holds.
`store give-up` waits until a majority of the stores tell of the loss, and then for 1.25 s, before it buries anything. Reading the keyring with each renewal would have done too, but that record grows with the tenants.

## The counts of a lost segment

They are kept beside the second copy of its header. The index could have kept them with each position, but an expiry deletes those, and the index may be lost with the file.

## Slow and lost segments

A gateway reads four segments at once. Slots for the segments near the head were the first idea, but in a quiet log a cold segment is near the head, and a result of an hour ago needs no bucket either.
So the store says which segments are cold, at the price of one more round trip for each of those. See [`lanes.go`](../internal/role/gateway/results/queues.go).

## What is left

- A job that 0.3.0 gave up before any of its lines had ended still never expires. A segment that was lost under 0.3.0 has no counts beside its header.
- The indexes of jobs' lines are still built four at a time, so those of cold jobs can delay another job's first read of a single line.
- `fetch` into the folder that sent a job can't check the job's digest if some lines are gone. It says to run `submit` again with the input, which can.
