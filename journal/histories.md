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
