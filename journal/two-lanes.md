# Two lanes, at full size

## The questions

One machine runs an eighth of the peak, and its roles share their cores. [The runs past the peak](past-the-peak.md) had no traces, and their generators sent in-line and bulk work alike.

1. Before the lanes: in which step does an in-line call wait, at the peak and at 2.7 times? Where does each role's processor time go?
2. With the lanes: does each row of the targets hold, and what gives way next?

The targets are for 192 threads of provers in three regions, so that is the smallest cluster that answers.
