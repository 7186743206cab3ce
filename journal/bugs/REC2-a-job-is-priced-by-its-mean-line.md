# REC2. A job is priced by its mean line

**Found by** an independent check of clients' records. It is open.

**How it shows.** A standard job of short notes, of which one in eleven is long, was accepted and ended a third of its deadline late.

**Cause.** `upload.accept` prices every line by the class of the mean length, and attention's cost grows faster than the length. Admission, the backlog and the autoscaler all use that figure.

**What would cure it.** Record a job's count of lines in each class, and price by those.

**Test.** `TestAJobIsPricedByItsLongLinesToo` is marked as expected to fail. It looks at the recorded price, and not at lateness.
