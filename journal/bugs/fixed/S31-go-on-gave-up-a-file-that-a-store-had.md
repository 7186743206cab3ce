# `store go-on` gave up a file that a store which took part still had

**Who found it.** An independent review of the fix of S30.

**How it showed.** Two of three stores lacked a model's file, and the third gave errors for a while when it read its copy. The go-on dropped the file from the catalog for good, and exited 0. By reading, a committed segment that was only staged would have been given up in the same way, and so would a file whose store had only just started.

**Cause.** A file counted as lost as soon as a majority lacked it, whatever the others said, and without asking those that had missed the last survey. A store that could not read a file also said that it lacked it.

**Fix.** A file is lost only if every store that answers now says that it has no sound copy, and those are a majority. A read that fails is an error, which names the file, and the stores try again. An independent review then found [S42](S42-go-on-dropped-a-silent-stores-model.md).

**Test.** `TestGoingOnDoesNotGiveUpAModelThatCannotBeRead` in `internal/storage/store/builtin/server`.

**Cost.** If the last copy can never be read again, the operator must move it aside before the stores go on.
