# CL19: a table could not be resumed

An independent test of the clients found it.

**How it showed.** `submit` was killed before any result. A pinned version with other columns was then published, and the same command was refused.

**Cause.** A run counted as begun only once its folder had a result.

**Fix.** It counts once the folder has been opened. Python's data frames are still refused, since `model inputs` knows no folder.

**Test.** `TestUsers/ColumnsByName`.

**Cost.** None.
