# AC22. An upload outlasted the loss of its model

An independent test of access found this.

**How it showed.** A tenant was taken off a private list while its job's upload was open. It sent the rest, and got every score.

**Cause.** The limits were checked only before the body.

**Fix.** They are checked again just before the job is recorded. Other submissions check them after their bodies already.

**Test.** `TestAnUploadDoesNotOutlastTheLossOfItsModel`, in `internal/role/gateway`.

**Cost.** None.
