# O80: two stale logs outvoted one that a failing disk hid

An independent tester found this bug while attacking the fix for O42, which had made an older hole wider.

**How it showed.** One store was off while a request was accepted. The disk of a second returned errors for 15 s, and the third came back from an old disk. The two stale logs started with no operator, and the request was 404 for good, though only one disk had lost anything.

**Cause.** A log that could not be read was pledged as no log, like one that is lost. A round allows for a minority of lost or old disks, and this made two.

**Fix.** Such a store pledges how far its log went when it last read or wrote it, and a round starts only from a log that is as new. If the store has not read its log since it started, the round waits. O102 and O103 were found in this fix.

**Test.** `TestAFailingDiskDoesNotLetTwoStaleLogsStart` with real stores, and `TestRoundsThatMustNotStart`.

**Cost.** If there is no quorum, and a store starts on a disk that can't be read, the cluster waits until that disk is mended or replaced by an empty one, as in S4. `status` says so.
