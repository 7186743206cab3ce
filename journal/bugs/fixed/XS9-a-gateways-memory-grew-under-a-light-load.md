# XS9. A gateway's memory grew under a light load

This is no leak. A run of `TestShortRunOnExternalStorage` on crowded cores showed it.

**How it showed.** A gateway grew from 160 to 599 MiB at ten requests a second, while the run waited for a server that [never rejoined](XS2-a-busy-process-called-a-sound-database-unsafe.md). That wait lasts ten minutes.

**Cause.** The gateway's cache of segments was filling, up to its 256 MiB. Each segment has a seal, however few its results. And with a `GOGC` of 300 the heap grows to four times what is live, up to the limit of 1,600 MiB.

Under the same load, the live heap grew by 0.24 MiB a second, to 75 MiB in five minutes. Ten minutes of that, four times over, are 600 MiB. In a build whose cache had 8 MiB, the live heap stayed between 13 and 17 MiB after the first minute, and the process between 114 and 125.

**Fix.** None is needed: a gateway is documented to take 2 GiB.
