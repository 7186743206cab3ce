# YC2. A witness that missed one round failed an honest audit

An independent test of the core found this.

**How it showed.** A witness had just cosigned the checkpoint, and then answered 503. `audit --witness` exited 1, as for a fork. So it did if the witness took 2.2 s for a call, since a round has 4 s and may need two calls.

**Cause.** A failed round replaced the gateway's cosignature, and the audit asked only once.

**Fix.** A gateway keeps a cosignature for as long as the checkpoint is the same. The audit checks its date as before, and asks up to six times. The second round needs only one call.
The same test noticed, by reading, that two rounds can overlap and shared a map with no lock. That is mended too, as [NC2](NC2-two-rounds-of-cosigning-raced.md).

**Tests.** `TestACosignatureOutlastsItsWitness` and `TestAWitnessMayMissARoundButNotAll`.

**Cost.** An audit takes 5 to 25 s longer to fail for a missing cosignature. It still exits 1 if a witness stays away while the log grows, since an auditor can't tell that from a witness that refuses a fork.
