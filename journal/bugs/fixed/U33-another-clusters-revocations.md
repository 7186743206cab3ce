# U33. Another cluster's backup revoked this cluster's provers

**How it showed.** An independent tester loaded a backup into a new cluster on external storage. The old cluster had revoked `prover-1`, so the new one's `prover-1` was refused, and nothing said why.

**Cause.** A prover is revoked by its name, and `restore` took over all the revocations.

**Fix.** It leaves out the provers' revocations if the backup is another cluster's. The provers that they were for have no certificate that this cluster trusts.

**Test.** `TestExternalStorage/another_cluster's_revocations_shut_out_no_prover`, in `test`.

**Cost.** None.

**Since then.** A new cluster takes none of another's tokens or revocations. The test is `move`, in `test/storage`. See [one-history.md](../../one-history.md).
