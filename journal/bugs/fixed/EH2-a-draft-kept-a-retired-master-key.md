# EH2. A draft kept a retired master key

Seed 42063 of the operators' histories showed it, and then only by its timing.

**How it showed.** A scheduler's folder had a file `.partial-442045146` with a master key, long after that was retired.

**Cause.** A file is written as a draft, and then renamed. Only the archive and the folders of receipts deleted the drafts of writers that had died.

**Fix.** A draft of a file of keys or settings has that file's name in its own. Each write deletes the file's other drafts, and to retire a key is such a write.
A lock would let a paused node hold up the operator's command, and an age would spare the draft of a command that is run again at once. So a live writer may lose its draft, and writes it again.

**Test.** `TestNoDraftKeepsARetiredKey` and `TestWritersOfOneSecretAllSucceedAndLeaveNoDraft`.

**Cost.** One listing of a small folder for each write. A draft of 0.2.0 does not say whose it is, so the operator must delete it.
