# WA7. The user's copy retired the only keys that were left

An independent test of the fixes to access found this. No release had it.

**How it showed.** The master key was replaced, and the folder lost with all disks. A restore with an earlier folder exited 0, and nothing could be read.

**Cause.** The copy of the restrictions that a command keeps for its user also had the retirements of keys, whose successors are only in the folder.

**Fix.** It has only what can be changed through a gateway, and so no key or node.

**Test.** `TestTheUsersCopyHasOnlyWhatAGatewayCanChange`, in `internal/admin/access`.

**Cost.** None.
