# CL19: a table could not be resumed

An independent test of the clients found it.

**How it showed.** `submit` was killed before any result. A pinned version with other columns was then published, and the same command was refused.

**Cause.** A run counted as begun only once its folder had a result.

**Fix.** It counts once the folder has been opened. Python's data frames follow the same rule, if the call has a folder.

A sibling: if the next version was pinned first, its card read the table once it was published, and the claims got new IDs. A folder now keeps to the version that it first read by.

**Test.** `TestUsers/ColumnsByName`, and `test_a_frame_is_resumed_once_a_pinned_version_with_other_columns_is_published`.

**Cost.** None.
