# With commits of 300 ms, accepted requests were late or failed

**How it showed.** Two gateways were offered 5 requests a second, and the standby's confirmations were held up for 300 ms. A third of the submissions had no definite answer, every accepted request was late, and the scheduler changed six times.

**Cause.** Every call was a transaction of its own on the one row. The wait for the row soon passed an attempt's 3 s, each time-out threw its turn away, and finishing a batch, which needs two turns, starved.

**Fix.** A process has one transaction at a time, which all its waiting calls share. A caller may leave at any moment, and the transaction then touches none of its variables. One that has taken 4 s no longer holds up the next, so a deposed primary is left as soon as before. In one run of the same case, all 450 submissions were accepted, none was late, the slowest took 18 s, and there was one scheduler.

An independent review broke that with six gateways, since each held the row while it waited for the standby. Of 450 submissions 47 had no definite answer, and 56 of the 214 that were accepted were late. Now the transaction that has the row commits without waiting, and a second one with no lock waits for the standby. In one run with six gateways all 450 were then accepted, none was late, and the slowest took 7 s.

**Test.** `TestCallsThatWaitShareASlowCommit` and `TestGatewaysWaitForTheStandbySideBySide`, in `internal/storage/store/external`, beside two tests of what sharing must not break.

**Cost.** A gateway's next transaction begins only when its last has been confirmed, so one gateway alone makes fewer a second. A statement that fails now fails the calls that share its transaction, and they try again. Each commit uses two of PostgreSQL's transaction IDs and a new sequence, so an older database needs `store migrate`. While no standby answers, more of the calls that get 503 take effect.
