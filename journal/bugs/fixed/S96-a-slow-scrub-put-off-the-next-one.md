# S96: a slow scrub put off the next one

`make check-faults` found this bug, on two cores.

**How it showed.** A segment and a blob of a running store were cut short. Four minutes later they had not been repaired, though the archive had only 1,700 segments. `fsck` named them all the while, and the results were served from the other stores.

**Cause.** Only the scrub finds damage that nobody reads. It paused for a hundred times its own last duration, and on a busy host that is mostly the wait for a core. This is by reading, since a store does not log its scrubs.

**Fix.** The pause is at most a second for each 4 MB of the archive, unless that is under ten times the scrub's duration.

**Test.** `TestOneSlowScrubDoesNotPutOffTheNextAHundredfold`, which checks only the rule, and `make check-faults`.

**Cost.** A store that reads its archive at under 400 MB a second spends more than 1% of its time on that, and at most 10%.
