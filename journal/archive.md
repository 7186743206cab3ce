# Segments of format 2, and keys that are derived and not stored

## The problem

A stack has one seal for many batches, and a segment held one batch: a running cluster stored 3.6 KB a result in the average hour, where 1 KB was wanted.
A segment named its parent, so uploads took turns: 9.4 a second with a bucket 24 ms away. And nothing was encrypted. A claim's values stayed in Raft's and Pebble's logs long after
they were deleted, and no tenant could be removed. [The design](../docs/design/archive.md) says what was built.

## Where the keys live

| Option | Why not |
|---|---|
| A stored key for each tenant and month | 240,000 keys in ten years, each made by consensus in the way of a request. Worse, both kinds of storage promise to recover results from the blobs after the ledger has gone back, and a key made since would be lost with it |
| Keys derived from one root | Nothing can be destroyed |
| The key in the segment, wrapped | A segment never changes |
| **Two puncturable trees**, of tenants and of seconds | One record of 200 bytes that changes only when the operator acts. An erasure adds 64 nodes. A key costs 64 HMACs, once for a tenant and once for a segment |

The price is that a stolen ring reads later data too, so replacing the master key does not help against someone who had both the old key and a copy of the storage.
Inputs are under the tenant's key alone: with a period's key, a short retention could destroy an open request. The tree of seconds is in the format, but nothing punctures it yet.

The first plan kept the batch's seed in the clear. With it, the leaf hashes that must stay outside the encryption would confirm a guess at an ID and an input. A nonce in each row costs 32 bytes.
The seed in each tenant's section would let any other tenant's key test guesses after an erasure. So each tenant's nonces now come from a secret of its own, which costs 32 bytes for each tenant in a batch.

A request's two digests must be encrypted deterministically, since the stores compare headers. Masking them with a function of the ID would be a two-time pad whenever an ID is sent with two inputs. They are hashes, so CBC is enough.

## Hiding a segment's size

An entry has its number of leaves, and a receipt its batch's rows. With stacks, the difference would be the neighbours' volume.

| Option | Shows |
|---|---|
| Shuffle the leaves | The total |
| Also pad to a power of two, and lift the tree to a fixed depth | Two leaves of one tenant share a prefix, which gives the power of two |
| **Random places among 2²⁰, with pseudorandom empty subtrees** | Nothing. No verifier changed, and padding needs no leaves |

## Measured

These are from one to three cores of a crowded AMD EPYC.

| | Before | Now |
|---|---|---|
| Segments a second, of 200 KB, with a bucket 24 ms away (`BenchmarkSegments`, three runs in turn with 92baaabf) | 9.0, 8.6, 9.1 | 20.4, 19.9, 23.8 |
| A result in a batch of 4,096, with IDs of 16 bytes and a seal of 200 KiB | | 226 bytes; 243 among 2,000 uneven tenants. The seal is 50 of them |
| Its entry in a built-in store's index, at 30 million | about 150 bytes | 20 |
| Looking for a new ID there, and for an old one | | 3 µs and 64 µs; at 3 million, 1.5 and 18 |
| Its row in PostgreSQL, with the index, at a million | 255 to 289 bytes | 121 |
| For a batch of 4,096, on one core: encoding it; the tree of its leaves | | 56 ms; 10 ms |
| Opening it and checking one row's leaf; every row's | | 4 ms; 29 ms |

A segment used to hold up the next for three round trips to the bucket: its upload, a read of its marker, and the marker's write. The read is gone, and the write overlaps the next header's. Those two were not timed apart.
The index was not tried at 100 million. Its filter still has 32 MiB, so about 43% of new IDs would then be looked for on disk.

## Accepting starved finishing

Built-in stores that are offered more than they can take finish fewer. In 1c5caed6 each staged segment says whether others are waiting, and every store then holds its acceptances back.
`BenchmarkLoad` ran five stores and their load on three cores, with batches of 2,048.

| Finished a second | No priority | Each group waits 250 ms | One group passes every 250 ms |
|---|---|---|---|
| Offered 12,000 | 3,004, 2,458, 3,550, 3,004 | 3,959, 3,550, 3,277 | 3,277 |
| Offered 8,000 | 6,827 | | 5,598 |

At 8,000 the median acceptance rose from 0.2 to 0.9 s, so it was taken out. The stores accepted about as many with it as without, so segments may have been waiting in the starved client, and not in the stores.
That guess was wrong. With the load on one core and the five stores on another, they finished all of 2,000 a second, and a quarter of that when offered 6,000. Batches were of 1,024.
Two gateways kept 4,096 requests in flight, which is over a second of Raft's log. A segment goes through that queue twice, to catch up and to commit, and only one goes at a time.

| Offered 6,000 | Finished a second | Accepted |
|---|---|---|
| As it was | 640, 512, 448 | 3,065, 2,563, 1,847 |
| A segment is never sent to a second store | 512, 384 | 3,207, 2,694 |
| One group passes for each overdue segment | 704, 256 | 2,111, 568 |
| A store catches up only if its first try fails | 832, 640 | 2,670, 1,587 |
| **Slow answers take a gateway from eight groups in flight to two** | 1,344, 1,024 | 2,320, 2,208 |
| The last two together | 1,408, 1,856 | 2,243, 2,544 |

To hold a group back at a store makes its gateway send it to all the others. Not catching up first gains too, but it changes when a store may stage a segment, and was left for want of a full run of the checkers.
At 2,000 the median acceptance took 201, 582 and 204 ms, against 165, 282 and 184, on cores that others crowded. Stores whose every commit takes 500 ms now take about 1,000 a second from each gateway.
So only admission still keeps the stores from accepting more than they finish.

## What went wrong

- The first index kept nothing of a decided request but its key. `Includes`, which keeps a backup from being overwritten by another history, then could not tell two requests with one ID apart. A test of backups under load found the comparison broken. A body now shows 4 bytes of the encrypted fingerprint.
- A gateway that was cut off waited for the keyring with no early end, where all its other calls give up. An existing test hung on it.
- A header is now written while its parent is committed but not yet marked. Waiting for the marker would have cost a second round trip, for 19 segments a second at best.
  `go-on` still trusts a child to name its parent. That can mislead only if the database lost a commit, a rival was committed in its place and given a child, and the bucket then lost that very marker.
- New tables broke a gateway that was started on a database of 0.1.0, which it then called empty. Two queries were given exceptions before a third broke. Now whoever meets older tables updates them.

## The second reading

The ciphers and the tree were read as a tenant with many inclusion files, as a thief of the storage, and as a dishonest operator. Three faults were found, and each has a test.

- **A recorded batch outlived an erasure.** It was under the common key, and has its members' IDs and the seed. So the present ring and any old log or backup gave an erased tenant's IDs, and the nonces with which a stored leaf
  confirms a guess. Destroying the old master key did not help. Its key now comes from those of all its members' tenants, at one HMAC for each.
- **An erased tenant's leaves can hide another's outcome from an audit**: [Y12](bugs/fixed/Y12-an-erased-tenants-leaf-can-be-anothers.md).
- **A model's pieces are named by plain hashes**: [X90](bugs/fixed/X90-the-names-of-a-models-pieces-confirm-a-guess.md).

These held, on paper.

| Tried | Why it fails |
|---|---|
| Counting a segment's outcomes from one's own paths | Any k places are a uniform choice, whatever the total. Another's subtree has a secret nonce, and an empty one the seed |
| Counting them from cursors | One of outcomes counts the tenant's own rows, and one of jobs is a name |
| Two outcomes at one position, or one inside an empty subtree | The entry fixes the depth, and leaves, nodes and empty subtrees begin with 0, 1 and 2. An audit computes the root again |
| Extending the padding's secret, which is stored in the clear, into a tenant's | SHA-256 allows that only for a name with its padding in it, and no name has a zero byte. Another use of `Batch.Secret` would need an HMAC |
| A repeated GCM key | A tenant's 20 billion messages share a salt of 128 bits with a chance below 2⁻⁶⁰. A section's key has a fresh seed at each encoding, retries included |
| One key for two purposes | Each has its own label, which ends in a zero byte |
| A guess against an erased tenant's hashed IDs, fingerprints or leaves | Each needs its key, or a secret that was under it. Its name, times, models, classes, lines' numbers and sizes stay |
