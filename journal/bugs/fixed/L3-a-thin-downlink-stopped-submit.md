# L3: a thin downlink stopped `submit`

An independent tester found this bug.

**How it showed.** Beside a healthy gateway, `submit` downloaded hundreds of megabytes, verified few results and exited 3. With a card of 524 KB that took a link of 20 Mbit/s and 2,000 claims. With a card of 4 KB it took 2 Mbit/s and 25,000 claims, and 106 MB brought 15 results.

**Cause.** Every result brought the card again. Then three time-outs took no account of progress, and each threw away what had been downloaded:

1. The gateway gave a whole answer 30 s.
2. The client wanted 64 KiB of each answer in 15 s, however many shared the link.
3. A shared poll ended after two minutes even while it was delivering, and its members then all asked alone.

The client also set no bound on a gateway that sent just enough. One that dripped 16 MiB could hold a poll for nine hours beside a healthy one.

**Fix.** The clients ask for receipts with `card=omit`. The gateway gives 30 s for each 16 KiB, and charges the answer to its tenant throughout, as before. At the client, a call has not stalled while the link is busy with the same gateway's answers (`client/watchdog.go`). A shared poll ends only between answers, once it has had no news for two minutes.

A client can't tell a gateway that drips from a link that is slow. So a call that is unfinished after five minutes goes to the next gateway, with twice as long each time.

**Fixes that were not taken.** A bound on the bytes that are asked for at once can't work with long polls, since nobody knows which will be answered when. Taking any other call's success for progress would let a call hang for minutes on a fast link.

**Test.** Those of `client/watchdog_test.go`, which run real HTTP/2 over a slow link on a fake clock; `TestNoResultBringsTheCardAgain`, `TestACallerThatHasTheCardNeedNotBeSentItAgain` and `TestAnAnswerMayBeReadSlowlyButMustKeepBeingRead`.

**Cost.** The API has one more parameter. A slow reader can hold its own tenant's memory for longer with one call, as it could before with many. On a link that is saturated, a call that hangs is given up after five minutes, and not 15 s. An answer that needs more than five minutes is downloaded up to three times over.
