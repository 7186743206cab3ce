# X51. A damaged record of the folders stopped `up` with no advice

An independent tester noticed this bug.

**How it showed.** A file in `sliceproof/folders`, in the user's configuration folder, was empty. `up` stopped with a bare JSON error.

**Cause.** The reader's error was passed on as it was.

**Fix.** The error says what the file is for, and to delete it if this folder is the one that ran last. `up` still refuses, since the file may have been all that knew of a newer folder.

**Test.** `TestADamagedRecordOfTheFoldersIsNamedWithAWayOut`, in `internal/node/deploy`.

**Cost.** None.
