# BIG3. One slow gateway set its region's wait

[BIG1](BIG1-results-waited-between-the-log-and-the-caller.md) tells of it.
