# A16: one import panicked, and another never ended

**How it showed.** `MaxPool` of a function of padding alone panicked. Sixty steps of `Concat(v, v)` and `Slice`, in 5 KB, had not been imported after 30 s.

**Cause.** The first has no source, and the code took the first of them. In the second, each step reads the one before it twice, and several functions visit or copy a joined part once for each way to it.

**Fix.** `MaxPool` checks that it has one source. After each node the importer works out, visiting each part once, how large the result would be if nothing were shared, and refuses it beyond 256 MiB. That one bound covers
all those functions. `isUnbounded` had the same fault on shared arithmetic, and now follows the compiled program. A window's taps are counted by a formula, and no longer one at a time for each output.

**Test.** `TestMaxPoolOfAFunctionOfPaddingIsRefused`, `TestWhatIsSharedIsNotWalkedForEver` and `TestAWindowsTapsAreCountedWithoutVisitingThem`.

**Cost.** A file that doubles so about nineteen times is refused. Time got a budget of its own later (A37).
