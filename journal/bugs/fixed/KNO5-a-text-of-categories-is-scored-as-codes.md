# KNO5. A CSV file of numeric categories is scored as codes

A review of what the journal admitted found it.

**How it shows.** XGBoost is trained on a categorical column of numbers, and exported. The frame and its Parquet file are refused. Its CSV file got 299 wrong scores of 300, with no mark.

**Cause.** The exported trees take the categories' codes. A text has no types, so the values 1 to 9 and the codes 0 to 8 are both plain numbers.

**Fix.** The file's splits by equality show such a column. `model run` and `prove` refuse a table for such a file unless they are given `--codes`, and `model publish` warns the owner.
`test_a_text_is_taken_for_codes_only_if_the_user_says_so` shows it.

**The fix for `submit`.** The card is the same as for trees of plain numbers, and to say more there would give the same file another commitment. So the sealer that imports an upload says whether it takes codes, and the gateway stores a note among the version's files.
`store migrate` makes the note for older versions. `submit` asks `GET /v1/models/{commitment}/codes` before it sends a table, and refuses the table without `--codes`.

**Not changed.** Python, JSON and the relay send the numbers that a program gives them, and get the exported file's own answer to those, as from ONNX Runtime. Python refuses a categorical column.

**Test.** `TestSubmitTakesNoCategoriesForCodes`, on both kinds of storage, with a version that 0.3.0 published and a new one. Its earlier form failed before the fix, and this one fails without the migration's step.

**Cost.** One route, and one call for each pinned version when `submit` reads a table. The migration reads the outline of every version's file, which was not timed.
