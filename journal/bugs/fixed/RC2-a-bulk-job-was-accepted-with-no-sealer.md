# RC2. A bulk job was accepted with no sealer

An independent check of clients' records killed all the sealers. A bulk job that was due in 30 s was accepted, and was late.

**Cause.** That of [SC5](SC5-bulk-jobs-were-accepted-with-no-sealer.md).

**Fix.** The same.

**Test.** `TestWithNoSealerABulkJobIsBusy`.
