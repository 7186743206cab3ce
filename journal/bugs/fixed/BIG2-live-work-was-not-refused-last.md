# BIG2. Live work was not refused last

[BIG1](BIG1-results-waited-between-the-log-and-the-caller.md) tells of it.
