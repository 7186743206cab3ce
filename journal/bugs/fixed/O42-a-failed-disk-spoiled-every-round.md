# O42: a store on a failed disk kept the two healthy ones from a quorum

**Who found it.** An independent tester.

**How it showed.** One store stayed up, and another was restarted. If even `stat` failed on the first one's disk, every round failed. If that disk had turned read-only while the store waited, every round chose it, and it could not start.

**Cause.** Two errors of the disk were not treated as the rest are, since S39. One was returned in place of a pledge. The other was not noted as a fault.

**Fix.** A disk on which the state can't be looked up pledges no log, as one that can't be read does. Any error of the disk at a voter's start is a fault, so the next round prefers the other stores, and `status` names it. `go-on` says to stop a store whose disk has failed.

**Test.** `TestADeadDiskShowsNoLog` and `TestAnErrorOfTheDiskAtTheStartIsAFault` in `internal/storage/store/builtin/voter`.

**Cost.** None.
