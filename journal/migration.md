# Migrating with the stores' ordinary calls

## The problem

There is one prover, so a release that changes the protocol can't prove the versions that a cluster has. Their results must stay readable, and their names must go on working.

## How it reaches the data

| Option | |
|---|---|
| Edit each stopped store's files | Needs a second writer of Raft's state, another for PostgreSQL, and a run on every host. A store that missed it would differ from the others for good |
| Have the new gateways migrate as they start | Commitments would change before the tenants had pinned them, and compiling takes more memory than a gateway has |
| **Be a client of the store** | Chosen. `PutFile`, `Publish` and `Activate` are durable and safe to repeat on both kinds of storage, and a store that misses them catches up as it would after any write |

That needs a quorum, while the nodes are to be stopped. So the command runs the stores in its own process if they are on loopback, where they can only be on this machine.
Stores with hosts of their own are started by the operator. It never guesses from the folders which are here.

## No record of progress

A number in `cluster.json` would be wrong after a restore, which puts old data under a new folder. So the data itself says what is left: a card names its protocol, and a version that has been
compiled again has a file `successor`. That is written after the successor's own files, and before it is published. After a second change of protocol the successors form a line, and only its last is compiled.
The same field of the card lets a gateway refuse a request that could not be proved, with no further read.

The successor is compiled from the ONNX file, and not from the stored compiled model. Otherwise nobody could compute its commitment with any one release, and a wrong score that the importer has since mended would live on.

`--slices` and `--exact` were never stored. The card has the cuts that they gave, and those give the same manifest unless the importer now finds more layers than it did. So the command prints the flags.

## What stays as it was

- **`ready` stays true before the migration.** It means that the cluster could accept work, given a model, and one stranded name should not take the others out of a load balancer. `status` lists the version as refused, and the model's own readiness is 503.
- **Open requests are refused, not moved.** Each is bound to its version's commitment by a signed acceptance. The steps before that check leave data that 0.1.0 still runs on: it finished the open request on both kinds of storage.
- **A restored backup's inclusion files differ** in their origin and signature, as after any restore. The test first expected the same bytes there too.

## The test data

`test/upgrade` has what 0e5af0d wrote, in 0.7 MB: both kinds of storage, with and without an open request, and a backup. Building that release in the test would need the history, which a checkout may lack.
Recording an open request took three tries. With provers that stall from the start, a new scheduler admits nothing, so the recorder pauses healthy ones just before it submits. The certificates in the data last a year, so the test renews them once they are old.

## Measured

On three cores of a busy AMD EPYC, 0.1.0 published the 60M model in 72 s. The migration took 63 s and 4.1 GiB, with its three stores and its trial batch, and a second run 1.4 s.
Killed at random 54 times on the built-in stores, and 56 on PostgreSQL, with ever more time allowed, it finished and passed every check. Such kills seldom fall between two writes, so a test stops it at each write in turn.
