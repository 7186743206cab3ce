# X45. Stores that lack the seal serve a gateway that was left behind

The author of the fix for [G41](G41-giving-up-a-move-splits-the-gateways.md) found it while trying to break that.

**How it showed.** A move with `--accept-loss` passed while the store was stopped on another host. That store was started again, against the command's warning, beside a gateway with its old configuration. The gateway answered from the store, while the others were on PostgreSQL.

**Cause.** Only the seal kept such a gateway from serving. That move makes none, and stores that are restored onto empty disks from an earlier backup have none.

**What failed.** Gateways on external storage told the others so, twice a second, and `up` noted the move in the user's home. Neither reached a host that was off at the time, and alone afterwards.

**Fix.** [No guard can end that](../../one-history.md). The move in place is gone. A backup is restored into a new cluster, which no old token or certificate fits.

**Test.** "a cluster outgrows its stores", in `TestExternalStorage`, starts the old gateway alone with its stores, and requires the old command's refusal.

**Cost.** Every tenant needs a new token after a move.
