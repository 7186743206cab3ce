# The peak and the backlog at full size

## The questions

One machine runs an eighth of the peak, and 15% of the backlog. [The last run at full size](where-time-goes.md) had too few provers, and one generator for all in-line calls. The planner has changed since, and six stores are now the default.

1. Does the whole peak, 10,000 a second with 3,000 live, keep its waits across regions that are 30, 50 and 70 ms apart, and through one region's loss of power?
2. Does a cluster prove 20,000 bulk lines a second beside the day's load, and what does a result pay?

The backlog's rows need about 160 threads, so the smallest cluster that answers has 192 for provers. Each region has two stores of 4 threads, a gateway of 8, a scheduler of 4, a sealer of 8, and eight provers of 8. Six generators of 8 share 2,000 tenants.
