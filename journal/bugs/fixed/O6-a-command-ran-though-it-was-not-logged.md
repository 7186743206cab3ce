# O6: a command ran though it could not be logged

**Who found it.** An independent tester.

**How it showed.** With the operator's disk full, `model activate` and `backup` exited 0, and `admin.log` had no line.

**Cause.** Only the opening of the file was checked.

**Fix.** A command runs only once its first line is on disk.

**Test.** `cmd/sliceproof/testdata/script/cluster.txtar`.

**Cost.** The operator must make room before any command that changes the cluster, even a revocation.
