# KNO5. A CSV file of numeric categories is scored as codes

**This bug is open for `submit`.** A review of what the journal admitted found it.

**How it shows.** XGBoost is trained on a categorical column of numbers, and exported. The frame and its Parquet file are refused. Its CSV file got 299 wrong scores of 300, with no mark.

**Cause.** The exported trees take the categories' codes. A text has no types, so the values 1 to 9 and the codes 0 to 8 are both plain numbers.

**What is fixed.** The file's splits by equality show such a column. `model run` and `prove` refuse a table for such a file unless they are given `--codes`, and `model publish` warns the owner.
`test_a_text_is_taken_for_codes_only_if_the_user_says_so` shows it.

**What is left.** `submit` has only the card, which is the same as for trees of plain numbers, since splits are secret. To say more there, the same file would need another commitment, and every published version keeps its own.
Even then a client could only ask: a table with the codes 1 to 8 is, byte for byte, one with those values. For the same reason Python takes plain numbers as they are. A fitted model that is given to `prepare` has no such fault.

**Test.** `TestSubmitTakesNoCategoriesForCodes` is expected to fail.
