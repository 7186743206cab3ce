# BIG6. Live calls miss their targets at a cold peak, and far past it

**This bug is open.** [The runs with two lanes](../two-lanes.md#what-stands-in-the-way) found it, and that page has the measurements.

The 60M model's live p99 is 3 s for the first 15 s of a peak, and 4 to 5 s past the peak, against a target of 2. At 2.7 times the peak, in-line p99 climbs to 2 or 3 s under the scheduler's default memory. No deadline is missed.

[Live notes beside files](../lanes-timed.md) take 12 to 15 s on one nearly full machine, against a target of 10.

It has no marked test, since the simulator does not show it.
