# VK3. An old folder gave a pod back to a revoked node

**Found by** an independent test of the fixes to the core.

**How it showed.** A sealer was revoked and replaced. `secrets.sh` was then run from an earlier copy of the folder, and put the revoked node's files into the pod's Secret.

**Cause.** Since [KB3](KB3-a-revoked-nodes-pod-blocked-upgrades.md), two nodes may have one Secret in turn. The script knew an old folder only by its keys.

**Fix.** It also refuses a folder that lacks the node which a Secret now has.

**Test.** The end of `TestANewNodeTakesTheSecretOfARevokedNodesPod`.

**Cost.** None.
