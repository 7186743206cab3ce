# BIG5. Provers stood idle beside waiting work

[BIG1](BIG1-results-waited-between-the-log-and-the-caller.md) tells of it.
