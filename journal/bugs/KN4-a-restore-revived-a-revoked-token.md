# KN4. A restore revived a revoked token

The docs admitted this, and an independent test of the known bugs showed it.

**How it showed.** A token was revoked with `--gateway`. The database or the stores were lost, with the nodes' disks, and after a restore the token worked.

**Cause.** Neither the bucket nor the operator's folder had the revocation.

**Fix.** The bucket keeps a copy of all revocations and limits, which a restore and a go-on read. `backup`, and the tenants' commands with `--dir`, copy them into `cluster.json`. A store that is restored apart offers its own to the others. [restrictions.md](../restrictions.md) has the options.

The built-in stores have no bucket. So a command that takes access away through a gateway also copies all the restrictions into its user's configuration folder, which a restore and a go-on read.
We considered having a restore end every token, but the tenants would then be shut out just when they need their results.

A follower of a locked backup also looks at the restrictions each second, and updates the backup as soon as one is new (`TestAFollowerBacksARevocationUpAtOnce`). That leaves a few seconds, where it left thirty or `--every`.

**Still open** if that copy is lost too, with every store's, gateway's and scheduler's disk, before the next backup. A change by plain HTTP, or by a model's owner, has no such copy. Nothing then records the revocation, so no fix exists, and `restore` lists the tokens that it brings back.

**Tests.** `TestARestoreGivesNoAccessBack` and `TestARevocationOutlastsEveryDiskThatHadIt`, in `test/storage`. `TestARevocationOutlastsTheMachineThatMadeItToo` is expected to fail.

**Cost.** A listing, a write and a deletion in the bucket for each such change, and one more call for the command.
