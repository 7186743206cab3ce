# EA3. With the counting gateway away, each gave jobs the whole rate

An independent test of the promises left this as a lead.

**How it showed.** A gateway that could not reach the one that counts allowed lone requests an equal share of a tenant's rate, and jobs all of it.

**Cause.** It divided the number of slots, of which jobs have one, and not the time for which a job holds it.

**Fix.** It divides both.

**Test.** `TestWithNoCounterJobsGetAShareOfTheRate`.

**Cost.** None.
