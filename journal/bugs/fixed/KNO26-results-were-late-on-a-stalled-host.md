# KNO26. Results were late on a stalled host

[BIG1](BIG1-results-waited-between-the-log-and-the-caller.md) tells of it.
