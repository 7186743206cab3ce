# Keeping an older program off newer data

## The problem

Release 0.1.0 looks for IDs in the clear, and later releases store their hashes. On such data it denied every result, and gave spent IDs second outcomes ([OP3](bugs/fixed/OP3-the-first-release-served-from-migrated-data.md)).
It checks no version, and can't be changed. So the data must have something that it happens to refuse, while an upgrade from 0.2.0 still rolls.

## The options

They were weighed by reading both releases. Only the chosen ones were built.

| Option | Why, or why not |
|---|---|
| A level in the ledger, which a command raises after the roll | It needs a new Raft command, a trigger and a step by the operator. A cluster whose operator skips the step stays open to the bug |
| Rename a table | That stops 0.2.0 too, and both releases take it for an empty database and advise a go-on |
| Raise the version of the stores' state | Both releases take that for a lost log, and the stores' digests would differ during a roll |
| **On PostgreSQL, a text in the state's field `Switched`** | Only 0.1.0 parses that field, as a boolean, and it does so before every answer. The trigger `keep_fields` keeps the text through 0.2.0's writes |
| **In a store's folder, an entry named `moved-to-external-storage`** | Both releases exit on it before they touch a file. It is each store's own, so a roll is not affected |

We looked for something in a store's folder that only 0.1.0 refuses, and found nothing. So a store goes back to 0.2.0 only once that entry is deleted, and the old programs' message is misleading.
The entry is a folder, where 0.1.0 made a file. Telling the two by a file's contents would let a truncation close a store for good.

## When

The rule is that storage with a keyring shuts 0.1.0 out. That covers a new cluster, a migration, a restore and an upgrade from 0.2.0, with no step by the operator. A restored backup of 0.1.0 has no keyring, so 0.1.0 can finish its open requests.
For the same reason no first keyring is made while such a request is open.

We first took any keyring to mean that something was encrypted. But 0.2.0 made one for any call about a job, and so did this release. That [stranded a request](bugs/fixed/VS1-the-fence-stranded-an-open-request.md), and let [a GET stop a cluster](bugs/fixed/VS4-a-get-shut-the-first-release-out.md).

A migration on PostgreSQL does not wait for the keyring. It counts the open requests and shuts 0.1.0 out in one transaction, since a gateway that it can't reach may be accepting more.
