# NC3. A scheduler that was listed again was not greeted

It was found by reading, during the fix of [YC4](YC4-a-scheduler-on-a-slow-link-kept-its-office.md), and shown only in a test.

**How it showed.** A scheduler left the list, and came back with the same name and address. No running node greeted it again, so it could win no election by its reach.

**Cause.** Its loop of greetings was stopped, but was still taken to be running.

**Fix.** A loop that is stopped is forgotten.

**Test.** `TestASchedulerThatIsListedAgainIsGreetedAgain`.

**Cost.** None.
