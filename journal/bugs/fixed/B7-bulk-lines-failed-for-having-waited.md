# B7. Bulk lines failed for having waited

An independent tester sent a bulk job of 20,000 lines to a cluster with a deadline of 4 s, and killed its one prover. Forty deadlines later, 1,024 lines failed for good.

**Cause.** A bulk line's time begins once its batch is stuck, and late attempts count towards that. The prover had straggled before it was missed. The time with no prover then counted, as it does for a lone request.

**Fix.** A bulk line's time stops while there is no prover: `TestStuckBulkOutlastsTheLossOfItsProvers`. Starting it anew would be simpler, but a batch that kills every prover would then never end.

**The rest.** A later audit showed that the time still ran beside a prover that was live but too small, and all 50 lines of a job failed. Every request now [ages only while it is being tried](../../aging.md): `TestNoWorkFailsWhileNobodyCouldFinishIt`.
