# KN4. A restore revived a revoked token

The docs admitted this, and an independent test of the known bugs showed it.

**How it showed.** A token was revoked with `--gateway`. The database or the stores were lost, with the nodes' disks, and after a restore the token worked.

**Cause.** Neither the bucket nor the operator's folder had the revocation.

**Fix.** The bucket keeps a copy of all revocations and limits, which a restore and a go-on read. `backup`, and the tenants' commands with `--dir`, copy them into `cluster.json`. A store that is restored apart offers its own to the others. [restrictions.md](../restrictions.md) has the options.

**Still open** on the built-in stores, if every store's, gateway's and scheduler's disk is lost before the next backup. Nothing then records the revocation, and `restore` lists the tokens that it brings back.

**Test.** `TestARestoreGivesNoAccessBack`, in `test/storage`. `TestARevocationOutlastsEveryDiskThatHadIt` is expected to fail.

**Cost.** A listing, a write and a deletion in the bucket for each such change.
