# One store that kept failing to join stopped every result

**How it showed.** With slow disks, and one store that could not make a folder, no result was stored in 40 s.

**Cause.** Each attempt to join changed the epoch, and a Commit is refused if that happens while its segment is being staged.

**Fix.** The entry before a copy is empty. A joiner still changes the epoch when it settles, which is before it can be reported sound. Attempts that fail now back off, up to 2 s.

**Test.** `TestACopyOfTheStateRefusesNoCommit` in `internal/storage/store/builtin/server`.

**Cost.** After many failed attempts, a store may join 2 s later.
