# Q6. A job expired while it was being sent

**How it showed.** In `test/promises/commands.py second external`, a reader waited for a job of 700 lines under `--retention 1s`, and its answer was broken off. I first blamed a crowded machine, but it happened again.

**Cause.** A gateway asks the ledger before it serves a segment that is within 5 s of its age. It asked for each line, and on PostgreSQL each is a transaction. Under any retention, that is the cost of a job's last five seconds.

**Fix.** A call asks when it finds the outcomes, and not again as it sends them. So it is for the listing, and for waits for many requests.

**Test.** `TestLinesThatAreAboutToExpireShareAReadingOfTheLedger` counted 17 readings for 16 lines.
