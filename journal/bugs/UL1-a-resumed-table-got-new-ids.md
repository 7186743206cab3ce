# UL1: a resumed table got new IDs

A second independent test of the clients found it.

**How it showed.** The next version was pinned first. Once it was published, the same command scored each claim again.

**Cause.** The table was read by the first pin that was published by then.

**Fix.** That of the sibling in [CL19](CL19-a-table-could-not-be-resumed.md).

**Test.** `test_a_frame_is_resumed_once_a_pinned_version_with_other_columns_is_published`.

**Cost.** None.
