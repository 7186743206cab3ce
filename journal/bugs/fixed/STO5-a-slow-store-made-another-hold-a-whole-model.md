# STO5. One slow store made another hold a whole model in memory

**Found by** an independent test of the stores.

**How it showed.** A file of 2.3 GiB was published while one store had 100 Mbit/s. The store that took the pieces grew to 2.5 GiB, against 247 MiB without the slow link.

**Cause.** Once a majority had a blob, the call to each slower store went on for a minute, with its data. Nothing bounded the bytes that waited so. Only jobs' pieces had a shorter time, which bounds no bytes either.
A store whose disk hung also kept all that it was sent, since its writes ignored their callers.

**Fix.** A store keeps 64 MiB of such calls, for segments, blobs and pieces alike, and cancels the oldest beyond that. The slow store fetches what it has missed. A store writes at most 256 MiB at once, and a call that waits for its turn ends with its caller.

**Test.** `TestOnlyTheNewestCallsLinger` checks the bound. It is a test of new code, so it was not seen to fail. With a file of 1,000 MiB, the script that showed the bug measured 1,563 MiB in 0.3.0 and 418 MiB now. It was not run again at its full size. No test has the disk that hangs.

**Cost.** A store that falls over 64 MiB behind gets those bytes by its own fetching, a little later.
