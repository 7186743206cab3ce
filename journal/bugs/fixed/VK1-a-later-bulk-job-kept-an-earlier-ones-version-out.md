# VK1. A later bulk job kept an earlier one's version out

An independent test of [TC1](TC1-a-switch-starved-an-accepted-bulk-job.md)'s fix had two bulk jobs for two versions, and a prover with the memory for one. The job that was due first was late.

**Cause.** Of two versions whose jobs could not wait, the one that was loaded stayed. Admission also left out a job whose version was not loaded.

**Fix.** Such versions get memory in the order of their jobs' deadlines, and admission counts the work of both.

**Test.** `TestBulkJobsGetMemoryByTheirDeadlines`.
