# CLI8. A comma in a list's number made two lines

**Found by** an independent test of the clients.

**How it showed.** `[1,250.50, 300.00]` was scored as three lines, and with `--decimal comma` `[9,5]` as two.

**Cause.** A list was split at every comma.

**Fix.** A bare comma that could be inside a number is in doubt. It passes if its column has a list that can only be compact JSON, or if nothing speaks against that: a list with spaces, a decimal comma, or semicolons between the cells. So a column whose only such lists look like `[1,250.5]` is still read as JSON.

**Test.** `TestACommaThatMayBeInsideANumberPartsNoList`.

**Cost.** A table with decimal commas must write `[2, 3]` for `[2,3]`, unless another list of that column [settles it](FXT1-amounts-with-decimal-commas-were-split.md).
