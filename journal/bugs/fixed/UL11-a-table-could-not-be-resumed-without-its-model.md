# UL11: a table could not be resumed without its model

A second independent test of the clients found it.

**How it showed.** A tenant lost a model after its claims were accepted. The same command then got 404.

**Cause.** It asked for the card without naming a request.

**Fix.** The folder keeps the card that it read by.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/TheTenantLosesTheModel`.

**Cost.** None.
