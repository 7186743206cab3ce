# FXT1. Amounts with decimal commas were split, if bare commas joined them

**Found by** an independent test of the fixes to tables.

**How it showed.** With `--decimal comma`, `[9,50,3,25]` was scored as four lines, with no mark, and it let the column's `[7,50]` pass too. `[1,050.00,20.00]` was three lines, and a no-break space in a number made two. Yet `[[1,2],[3,4]]` was refused among semicolons.

**Cause.** The fix of [CLI8](CLI8-a-comma-in-a-lists-number.md) took any list that is not one number for proof of compact JSON.

**Fix.** In a table with decimal commas, only a compact list with a decimal point is such proof. Among semicolons an odd count of items still is. A float with a leading zero is no JSON, and only the spaces of ASCII part items. Lines of several values have no doubt about decimal commas, since their count shows one.

**Test.** `TestNumbersThatAreJoinedByBareCommasAreNotSplit`, which failed before the fix.

**Cost.** More compact lists of whole floats need spaces, or `--decimal point`. Until some cell shows a decimal point, a table of such lists is in doubt, so `submit` reads on before it sends. That was not measured. `[1 250.50]` with a plain space is still two items, as NumPy prints them.
