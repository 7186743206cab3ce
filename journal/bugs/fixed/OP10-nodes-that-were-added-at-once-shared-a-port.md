# OP10. Nodes that were added at once shared a port

An independent test of the operator's tools found this.

**How it showed.** Two `add` commands exited 0, and one node could not start.

**Cause.** `deploy.Add` read `admin/node.json` before it took the folder's lock.

**Fix.** It reads it under the lock.

**Test.** `TestNodesThatAreAddedAtOnceShareNoNameOrPort`, in `internal/admin/access`.

**Cost.** None.
