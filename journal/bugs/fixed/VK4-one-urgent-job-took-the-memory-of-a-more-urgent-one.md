# VK4. One urgent job took the memory of a more urgent one

An independent test of [SC1](SC1-a-bulk-job-was-late-behind-a-nights-job.md)'s fix added an urgent job for a model of 32,000 outputs. Ten lines that were due sooner were then late.

**Cause.** One piece of such lines counted for the whole reserve of urgent jobs.

**Fix.** The reserve is charged only for inputs, and no job for over a third of it. A job's outputs count only against itself and the jobs that are due after it.

**Test.** `TestAnUrgentJobIsLoadedBesideThoseThatAreDueLater`.

**Cost.** Up to 64 MiB more of lines may be loaded.
