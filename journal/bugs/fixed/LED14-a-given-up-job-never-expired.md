# LED14. A given-up job never expired

**Found by** an independent test of other tests' leads.

**How it showed.** A job was given up before any line had ended. Three retentions later it still got 410, and so did a new job of its name.

**Cause.** A job expires with its last line's segment, and this one had none.

**Fix.** A lost job records the log's head, and expires with that if it has no outcome. So does one that a go-on loses. A job that 0.3.0 gave up has no such record, and still stays.

**Test.** The conformance test "a given-up job expires" runs on both kinds of storage. It failed on the built-in stores before the fix.
