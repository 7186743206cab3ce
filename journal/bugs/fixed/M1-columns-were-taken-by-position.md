# Columns were taken by position, and an unknown category had no warning

**How it showed.** A table of `days,age,amount` scored −3.99 in place of 3.99 (M1). ` São Paulo` with a stray space scored 14.4 in place of 19.0 (M2). Semicolons, tabs and UTF-16 were refused as if a column were missing (M9).

**Cause.** No card had the columns' names, and nothing listed a string outside the vocabulary.

**Fix.** Cards of format 2 have the names, and one reader matches by them. [The design](../../tables.md) has the options. Columns that are taken in order are still refused if their names show another, as `x_1,x_0` do. That check was [lost for a while](../../older-tests.md).

**Test.** All of `internal/tool/csvinput`, `columns.txtar` in `cmd/sliceproof`, `TestAnUnknownCategoryIsListedWithItsNearMatch` in `receipt`, `python/tests/test_frames.py`, and `TestUsers/ColumnsByName`.

**Cost.** A table for a model with no names needs `--columns-in-order`.
