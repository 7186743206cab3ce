# What a client's exit 0 means

An independent review found nine faults in the clients, most of them silent. `submit` sent nothing from a pipe, kept half a receipt
after a full disk, gave results another claim's index, and lost lines when two runs shared a folder. Python returned an old version's scores, and left claims
and salts among the receipts. A gateway could answer with another pinned model. A version that was rolled back spent IDs for good. One busy gateway hung a run.

We chose one rule: exit 0 means that each claim of this input has its own verified result, on disk, from the model that was asked for.
[docs/guides/clients.md](../docs/guides/clients.md) says how it works now.

## The causes

| Cause | Change |
|---|---|
| A run believed the last run's notes: a line in the results, and that a file existed | It believes only receipts, and verifies each against the claim as it is now. The results are derived from those, and replaced in one step |
| The input was read three times | It is copied once, to a file with no name |
| "The model" was a set of commitments, checked after the ID was spent | Pins belong to a name. They go with the request, so the gateway refuses before it records, and they go into derived IDs |
| One gateway's 429 was taken for the network's | The client asks every gateway first. So under overload a refusal costs a call to each |

Verifying again is cheap enough to need no shortcut. Resuming 3,084 finished claims took 0.3 s and 1.7 core-seconds.

## Keeping each proof once

For a model of 43 inputs a receipt is 167,696 bytes, of which 164,544 are the batch's proof and 2,666 the start, with the card. As files, 3,084 would be 517 MB.

| Option | Why not |
|---|---|
| A small file for each claim | It takes a block of 4 KiB, needs a sync of its own, and needs an escape for IDs that differ only in case |
| A file for each batch | A batch's receipts arrive over time and over runs, so the file is rewritten or its proof repeated |
| An embedded database | A regulator could read it only with our program |

We did not build those. The folder has a list that is only appended to, and shared parts named by their hashes. The 3,084 claims, in two batches, took 3.6 MB:
each proof once, and 1,073 bytes a claim with its line of results. `audit` read them in 0.17 s.

## Salts

Random salts must be synced before each request is sent, in a second folder that grows for ever and must be kept beside the first. Salts derived from
the token would change when it is replaced. We derive them from one key, which is all that there is to back up. The price is that machines that
send the same claims must share the key, and that a container which loses it can no longer tie its receipts to their claims. The key lives in the user's
configuration folder. Beside the receipts was our first thought, but `receipts/january.key` is inside `receipts`.

Looking for other ways in which a claim reached the folder, we found three. The results held a plain SHA-256 of each request. A derived ID began with a plain
hash of the input, which for a single claim confirms a guess whatever its salt. And a gateway's refusal can quote a value. The first is gone, the second is
keyed, and the third goes only to the terminal.

## Tests

`TestSubmit` kills `submit` at random moments (42 times in one run), stops its writes part of the way with a limit on file size, and removes, cuts and flips every
file of the folder. Whenever a run exits 0, it checks the rule from the files. We also ran the 3,084 claims on a file system that grew from 100 KiB to 4 MB. Five runs
stopped with exit 1, in a proof, in the list and in the results, and the sixth wrote the same results as an undisturbed run. We have not cut a client's power.

We then took out nine checks, one at a time. The tests caught eight. Without the repair of a torn line on opening, they still passed, because a run that ends
rewrites the list anyway. That repair matters only if the next run dies too, and now has a test of its own.

One mistake was ours: the new `--results` would overwrite any file that wasn't JSON, the salt key included.
