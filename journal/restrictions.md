# What was taken away stays away

**The problem.** Access came back in five ways: by a restore (KN3, KN4, KN5), a late gateway (AC20) and a late call (AC7). Each kind of restriction had its own list of places that remembered it.

**The rule.** Revocations, erasures and limits are all part of `store.Tokens`, which only grows and merges in any order. Whatever goes back merges every copy that it can find. Release 0.2.0 carries entries that it doesn't know, so upgrades roll.

## A token that only a stopped node has

| Option | Outcome |
|---|---|
| Keep the old data's tokens in a restore | Fails when the disks are lost, which is the usual reason to restore |
| Stamp each token with its incarnation, and revoke earlier ones by name | Two histories can have one counter, and a token from a gateway of 0.2.0 has no stamp. Either would end a good token |
| Apply a revocation's note to every token that a node knew before it | An old note that is given back late would end a newer token |
| **Apply it only to tokens that the stores lacked when the node started** | Chosen. A node's file has every note from before a token, so a new note came after it |

## A late call

| Option | Outcome |
|---|---|
| Remember each call's nonce | Stops a repeat, but not a call whose sender gave up before any attempt arrived |
| One number for all accounts and models | Any change would make a large publication upload again |
| `If-Match` | A proxy may judge that header itself |
| A revision for each name, in a header of our own | Tried first. A proxy that passes only the headers that it knows dropped it, in silence |
| **The same in the query** | Chosen. A gateway of 0.2.0 refuses it on a publication, and the client then sends that without |

A switch must name what it follows, because the brief promises that. The other calls need not, since that would break every script that adds a token, and no revocation may be refused for want of a revision.

## An erasure

`restore` used to take the key out of the backup's keyring. That logged no notice, so audits failed, and it left the tenant's open requests without outcomes. Now a scheduler erases in the usual way.
A command adds the entry only after its own erasure, so the two never race.
