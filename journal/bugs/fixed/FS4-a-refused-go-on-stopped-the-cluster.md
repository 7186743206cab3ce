# FS4. A refused go-on stopped a cluster that was serving

An independent test of the fixes to the stores found it.

**How it showed.** The bucket lacked its newest bodies for a moment. `store go-on` answered "not going on", and said to put them back. Once they were back, every call still got 503, until a second go-on.

**Cause.** A go-on's first step stops the database's service, and the check of the log's end came after that.

**Fix.** It makes that check beforehand too, from a snapshot. A refusal that comes later still leaves the go-on unfinished, since by then it may have changed the index.

**Test.** `TestAGoOnThatIsRefusedForAGapStopsNoCluster`.

**Cost.** None.
