# CLI3. Python dropped the types and labels of a claim's lines

**Found by** an independent test of the clients.

**How it showed.** Lists of durations were scored as nanoseconds. Records with the fields `paid, billed` went by position, and scored -700 for 700.

**Cause.** `ragged` called `tolist()` on each claim before anything had seen its type.

**Fix.** Each claim goes through `_objects.listed`, which refuses labels, and keeps every type but plain numbers and strings.

**Test.** `test_no_labelled_line_goes_by_position`, `test_no_duration_beside_numbers_is_one` and [the shared cases](../../one-meaning.md).

**Cost.** None.
