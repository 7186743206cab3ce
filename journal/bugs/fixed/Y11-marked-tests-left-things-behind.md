# A test of a known bug could leave processes behind, or fail its package

**How it showed.** An independent review marked tests that start a process and then fail, panic or hang. The process and the temporary files stayed, also when the first test process was killed. A hang outlasted the package's time limit, if that was ten minutes or less, and failed it. A test that skipped itself was reported as one whose bug did not show.

**Cause.** `knownbug.Expect` ended only the process that it had started, and gave that ten minutes whatever was left.

**Fix.** The marked test has its own process group and temporary folder, which end with it or, for the group, with its parent. It gets at most a third of the package's remaining time. One that did not run, or skipped itself, is reported as not tried.

**Test.** `TestAMarkedTestFailsNothingAndLeavesNothing` and `TestAMarkedTestEndsWithItsParent` in `test/knownbug`.

**Cost.** The first of those waits 20 s for a hang.
