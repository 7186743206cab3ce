# The transparency log

**The problem.** An independent review made a receipt offline for a live ID, and it verified. It cut half the segments off an archive, and that audited clean. Another logged two scores for one ID, and dated a result into a quarter that had been audited, and `audit` passed both.
Nothing was signed, so nothing could be held against the operator. [docs/design/log.md](../docs/design/log.md) describes the cure.

**Where the tree lives.** Gateways keep nothing, and there are two kinds of store.

| Option | Why not, or why |
|---|---|
| The stores append to the tree when they commit a segment | Each store would need the frontier in its replicated state, and would have to understand payloads to make leaves |
| Each gateway builds the tree in memory | At a segment every two seconds that is a gigabyte a year, and every start would read the whole archive |
| Tiles of 256 hashes, as notes in the stores | 32 bytes a segment in the replicated state, for good |
| **The hashes of subtrees of 32 entries or more, as notes** | One note for 16 segments. A new gateway signs a log of 1,000 segments after at most 42 reads, and the stores needed no new call |

A note is named by the hash of its last segment, and not by its place. Otherwise a gateway could read one from a history that a restore had abandoned, and sign a root that no segments give.

**Which checkpoint an inclusion file carries.** The latest would make every file different, and each would need its own proof of consistency. We use the checkpoint that ends with the file's own segment. Its bytes are then the same at every gateway, a batch's files share all but their leaves,
and a client needs one proof of consistency for a batch.

**A restore is not an entry of its own.** That would have needed each store's `restore` to write a segment. Each entry names its incarnation instead, so the first entry after a restore shows it, and so does the origin of every checkpoint from then on.

**A bug that the tests missed.** The store of the time copied a segment's fields one by one, and dropped the new seed. Every proof still verified, but the leaves were not blinded. We saw it in the zeros of a real inclusion file. The stores' conformance suite now checks the seed.

**What a client keeps.** 3,084 claims of the demo's model, in seven batches, took 5.8 MB. That is 1.6 KB a claim besides the seals, its inclusion file and its line of results included.

**Not built.** Nothing replaces the log's key, and there are no witnesses. A client fetches each inclusion file in a call of its own, so `load` leaves the log unchecked.
