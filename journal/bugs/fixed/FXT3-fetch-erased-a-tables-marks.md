# FXT3. `fetch` erased a table's marks

**Found by** an independent test of the fixes to tables.

**How it showed.** `submit --scores` marked 10 scores. `fetch` wrote the same table again from another folder, or from one of 0.3.0, and left none.

**Cause.** Such a run can't tell the marks, and only scores were kept from being lost.

**Fix.** A run that can't tell keeps the marks of the results and the table that it replaces.

**Test.** `TestOneTableIsOneClaimByEveryWayIn`. Only the finder's script was seen to fail before the fix.

**Cost.** Eight bytes of memory for each marked row. A `false` still becomes unknown.
