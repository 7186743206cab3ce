# KN27. Results were late on PostgreSQL under faults

This was seen twice, and has not been reproduced. [An independent check of the promises](../promises-checked.md) found it.

**How it showed.** With the seeds 36108 and 36113 of `recorder.py --external`, 135 of 689 and 184 of 588 requests were late. Several runs shared three cores.

**Tried.** On three cores that it shared with one idle cluster, seed 36113 made none of 642 late, and the slowest took 45 s of the 90 allowed. Its faults take the database or the bucket away for about half of the time, and three of four provers for over a quarter. So a cluster at half that speed would be late with no fault of its own, which is the likely cause. A run on one core could not show it, since the recorder itself fell minutes behind and gave no verdict.
