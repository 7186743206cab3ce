# A81: columns were taken against their numbers

An independent tester gave these as leads at dfa11fa.

**How it showed.** The columns `X_1,X_0` were scored in that order, and a column named `ID` could be scored as a value. A file with a byte order mark and a quoted header was refused. Python read the results in the locale's encoding.

**Cause.** An input of several values takes its columns by position, and only `id` in lower case was known for an ID.

**Fix.** Columns that are numbered for an input must ascend, and none of them may be named `ID` in any case. That holds for files and for data frames. The mark is dropped before the file is parsed, and Python reads the results as UTF-8.

**Test.** Three cases of `TestRequests` in `internal/tool/csvinput`, and two of the test of data frames in `python/tests/test_models.py`. The encoding has no test.

**Cost.** A model that was trained on `x_1,x_10,x_2`, in that order, needs its columns renamed.
