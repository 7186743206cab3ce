# Random histories of an operator

## The problem

Random faults under load found none of the ways in which 0.2.0 lost data. Each needed an operator's commands in some order, and then a disk, a database or a setting from before them.
[test/histories](../test/histories) draws such orders from a seed, and plays them on real processes.

## What a history is

It begins with 0.1.0, 0.2.0 or this release, on either kind of storage, and upgrades. Before each step, every disk and the database are copied. Half of the commands are first killed at a random time.

| Steps | |
|---|---|
| Changes | A backup or its update; new master keys; a new model, with the old one retired; an added or replaced node; work left open; an erasure, revocation or restriction, with `--dir` or `--gateway`; an expiry |
| Recoveries | A restore, of all stores, on each host, without one, or into a database; a go-on, without a store or from old disks or an old database; a move to a new cluster |
| Returns | Any earlier disk of a store, gateway or scheduler; a replaced or emptied store; a node with an old retention |

After each step a gateway is restarted. Every gateway must then give each kept result and receipt byte for byte, refuse another claim under its ID, and answer 404 for any other ID. No revoked token, erased name or restricted model may work.
Now and then, and at the end, `fsck` and `audit` must pass, and the raw bytes of every current file, table and object are searched.
They may have no ID or model in the clear, no erased or expired row, no retired weights or master key, and nothing later that a retired key reads. Encrypted bytes are known from the earlier copies.

The model excuses only what the guides do. A restore or go-on may lose later tokens, switches and retirements, so the operator makes those again. A request that was sent during a backup may or may not be in it. A lost database may lose open work. `set-aside` and `before-restore-…` are not searched.

## Drawing the steps

| Option | On 0.2.0 |
|---|---|
| Draw every step alike | It found LD1 and EX1, and neither OP1 nor OP4 in 30 seeds |
| Give each seed about half of the kinds, so that those meet more often | Most histories repeated one step. It found LD1 once in about 15 |
| **A cycle of two changes, a recovery, any step and a return**, with further steps while a store is away or work is open | Chosen. See below |

A new master key is given one to four times. Whether 0.2.0 shows OP1 or OP4 depends on which history has changed its keyring more often.

## What it finds in 0.2.0

Run it with `-release 0.2.0`. A failure prints each store's keyring before each step. In OP1 an undone one comes back, and in OP4 none does. A seed fixes the draws but not the timing, so a find may not repeat.

| Steps drawn | Seeds | Finds |
|---|---|---|
| All | 1 to 40 | OP1 at 7 and 33; LD1 at 18 and 39; EX1's plain IDs at 34; an undone erasure at 5; results lost in a restore over an old database at 4 |
| Keys, expiry, restores and stores' disks: `-without 'back up\|another\|model\|node\|work\|tenant\|move\|go on\|fsck\|gateway\|replace a'` | The odd ones to 23 | OP1 at 11, 13, 15, 17 and 19 |
| The same with `-steps 3`, and also without `^restore$\|each store\|a store.s disk` | The odd ones from 25 to 47 | OP4 at 33 and 47 |
| `-steps 3 -without 'expire\|restore\|move\|retire the'` | Every sixth from 4 to 46, which begin with 0.1.0 on PostgreSQL | EX1, with its results lost, at 4, 28 and 34 |

OP4 did not show in the 40 seeds that draw from all steps. It needs an expiry before a restore, and more new keys after it.

## What it found in 0.2.1

About 130 histories were played while the generator and the fixes were being written. None lost a result, or gave an ID two outcomes.
They found [HS1](bugs/fixed/HS1-a-store-kept-the-state-that-was-given-up.md) and [HS3](bugs/fixed/HS3-an-old-disk-kept-retired-weights.md), and also met [UO3](bugs/fixed/UO3-fsck-after-a-retirement-ended-redundant.md).

## Cost

A history of five steps, with its upgrade and its last checks, takes about 70 core-seconds and 0.7 GiB. At that rate 200 would take a quarter of an hour on 16 cores. No one kind of process takes a quarter of that.
At first it cost about twice as much. So the load's pauses now grow, a full stop spares the provers and sealers, and all histories share one database server and one bucket.
