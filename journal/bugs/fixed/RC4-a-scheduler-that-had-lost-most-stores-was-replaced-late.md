# RC4. A scheduler that had lost most stores was replaced late

An independent check of clients' records cut the elected scheduler off from two of three stores. It was replaced after 12 s, where 2 to 6 are promised.

**Cause.** It renewed its office through the third store. Its reach fell only after its provers had been turned away for lack of a lease, and their greetings had lapsed.

**Fix.** A scheduler that has lost its lease has no reach.

**Test.** `TestASchedulerThatHasLostItsLeaseGivesWay`.
