# K18: a planted bug could stop compiling, and no test noticed

A rehearsal of the last long check found this gap, and an independent review of 09d26a3 listed it as still open.

**How it showed.** After the planner was split, `four-versions` no longer compiled, so it checked nothing. `make test` passed.

**Cause.** `make test` checked only that the text which each bug replaces was still there.

**Fix.** It now compiles the packages that each bug changes, and those of the checker's lying prover.

**Test.** `TestPlantedBugsAndTheLiarStillCompile`, in `test/checker`.

**Cost.** The review measured 84 s on two cores with nothing cached. That a bug which compiles is still caught is shown only by `make check-bugs`.
