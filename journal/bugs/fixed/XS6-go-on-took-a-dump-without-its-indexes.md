# XS6. A go-on took a dump that lacked its indexes

An independent test of the operator's tools saw it twice, and left it as a lead.

**How it showed.** `store go-on` exited 0 on a dump that had been cut off after its rows. Requests then got 503.

**Cause.** The checks of a partial restore looked only for rows.

**Fix.** `store go-on`, `restore` and `store migrate` refuse a database that lacks an index or the trigger.

**Test.** `TestGoOnRefusesADumpThatWasCutOffAfterItsRows`.

**Cost.** None.
