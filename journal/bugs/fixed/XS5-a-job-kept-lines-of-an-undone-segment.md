# XS5. A job kept the lines of a segment that was undone

It was found by reading, while the bugs of old databases were fixed.

**How it showed.** After a go-on that replaced the database's last segment with the bucket's, a job still counted the first one's lines as done. Nobody could read them.

**Cause.** Jobs were given up at the end of the go-on, when the log had a segment of that number again.

**Fix.** They are given up in the step that goes back.

**Test.** `TestAJobKeepsNoLineOfASegmentThatWasUndone`.

**Cost.** That step scans the index.
