# OP5. The steps for a lost folder deleted the master key

An independent test of the operator's tools found this.

**How it showed.** The guide's steps, from a copy older than the master key, overwrote every node's only copy of it.

**Cause.** A node held whatever its `keys.json` had.

**Fix.** Gateways and schedulers keep their master keys in a second file, with the step of the history that they came in. A `keys.json` that lacks both that step and the key can't take it away. The guide now begins by giving the copy that key.

**Test.** `TestAnOldFoldersKeysDoNotTakeANodesMasterKey`, in `internal/node/deploy`.

**Cost.** A second secret file in those nodes' folders. A stopped node's keeps a retired key until it starts.
