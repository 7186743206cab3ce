# UL1: a resumed table got new IDs

A second independent test of the clients found it.

**How it showed.** The next version was pinned first. Once it was published, the same command scored each claim again.

**Cause.** The table was read by the first pin that was published by then.

**Fix.** That of the sibling in [CL19](CL19-a-table-could-not-be-resumed.md). A call of Python's may have no folder, so with several pins it sends a frame's inputs in the order of their names.

**Test.** `test_a_frame_is_resumed_once_a_pinned_version_with_other_columns_is_published`, and `test_a_frames_requests_are_the_same_by_either_pinned_card`.

**Cost.** Such a frame, if it has no IDs, may get others than under 0.2.0.
