# Four checks excused too much, or could not be repeated

An independent review of 09d26a3 found the first three. None of them turned out to hide a wrong answer.

**The importer's random files.** `make check-importer` let one output in 1,000 be an outlier, which differs from ONNX Runtime's in over 5% of its values. Of its 200,000 files, 27 have one.
In each, a value is within 0.0002 of a tie, after a softmax or a normalization in fixed point, or after a convolution whose float bias is rounded. Those rules are documented, so no file was newly refused.
Now every outlier fails the test unless `tracedToTies` explains it. It has ONNX Runtime run the file again with those results nudged up and down. Every value that neither nudge changes must equal ours.
Those must be a quarter of all, or else each of ours must be one of ONNX Runtime's three. `make test` still allows no outlier at all. `TestASecondMeaningIsNotTracedToTies` shows that one wrong value is not explained away.

A first version nudged no convolution, and left seven outliers unexplained. It also nudged a last softmax, which hid the ties of one file. The second always demanded the quarter, which file 121349 lacks:
it normalizes rows of one value, so that most of its results are 20.5003 codes. A difference in under 5% of an output's values is still not traced.

**The race detector.** `make check-race` leaves `field` and `poseidon2` uninstrumented. `TestKernelsMayRunSideBySide` now calls all that they export from two goroutines, on shared operands and with each instruction set, and
`make test` runs it with everything instrumented. It caught a planted scratch array in a plain kernel, and a planted store to a shared vector in an AVX2 one. Another test forbids them locks and goroutines.
`make check-race` can still miss a race on a caller's own buffer, if one side of it is in those kernels.

**Seeds.** `TestDamageAnywhere`, `TestSubmit`, the stores' drills and one test of their state drew from an unseeded generator. They now log a seed, which `SLICEPROOF_SEED` takes. A store's files differ with timing, so the same draws
may hit other bytes, and the test also logs what it damaged. The checker's clients and the floods still choose gateways and pauses afresh. The checker records every call.

**Scenes that no target ran.** `make check-promises` now plays those of `edges.py` and `recovery.py`, and runs the recorder with `--external --power`.

**Cost.** `make check-promises` makes 33 runs where it made 15, and needs the servers. `make test` takes about two seconds more.

The tracing at first took the place of the cap of one outlier in a thousand. An independent review found that looser, so both now apply.
