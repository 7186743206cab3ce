# YL4: padded names swapped the file's columns

An independent test of the clients found it.

**How it showed.** `--columns "days  ,amount  "` was accepted for a file that names `amount, days`, and a right table scored 100 in place of 3.

**Cause.** The check ignored only case. Tables also ignore spaces, and how accents are written.

**Fix.** Both use `csvinput.Fold`.

**Test.** `TestNoInputGetsAnothersName`.

**Cost.** None.
