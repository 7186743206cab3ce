# FXL1. A comment in `node.json` hid a revocation from a move

**Found by** an independent test of the fix of [KNO28](KNO28-a-misspelt-setting-was-ignored.md), which had caused it. No release has it.

**How it showed.** The nodes of a cluster of 0.3.0 had a field `comment`. A token was revoked through a gateway after the backup, and the cluster was stopped.
`init --from` and `restore --keep-tokens` exited 0, and the token worked in the new cluster. With 0.3.0, or with no such field, it got 401.

**Cause.** Every reader of the file refused the field, and many take any error for a folder that is on another host. So they passed over those nodes' revocations and erasures.

**Fix.** Only a process that runs by the file refuses the field: a node, `up`, and a command that reads the `admin` of its `--dir` through `loadAdmin`.
A second reader found that `restore` took that refusal for an absent folder too. It now does without the folder only if the file can't be opened, as `restore_operator.txtar` shows.

**Test.** The last step of `TestANewClusterInheritsWhatAnyStoreHasTakenAway`. It and the finder's script failed before the fix.

**Cost.** Commands such as `store migrate` no longer name the field. The node does when it starts.
