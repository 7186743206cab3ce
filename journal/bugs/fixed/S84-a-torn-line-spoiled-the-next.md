# S84. A torn line of `admin.log` spoiled the next

This bug was noticed while another was being fixed.

**How it showed.** A full disk cut a line short. The next command's first line was joined to it, so that could not be parsed either.

**Cause.** Each command appended without looking at the file's end.

**Fix.** A command first ends a line that was left open. The torn line stays as it is.

**Test.** `cluster.txtar`, in `cmd/sliceproof`.

**Cost.** A command must be able to read `admin.log`, as well as write it.
