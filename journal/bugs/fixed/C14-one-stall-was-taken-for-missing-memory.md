# C14: one stall was taken for missing memory

**How it showed.** The fix of C3 and C4 made the simulated world 10616 late. No prover was lost or slowed there, and yet 2,932 of 44,519 requests missed the deadline in a flood.

**Cause.** One task stalled, as one in two hundred does in that world. Its copy went to the other prover with the memory for it, which was slow but on time. The task had been retried and had had a quarter of the deadline, so its batch was given up a moment before the copy was due. The version then kept to small classes, which cost far more for each request, with a queue that had been admitted at the old price.

**Fix.** One stall, or one lost prover, says nothing of the other provers that have the memory. So a task that has been retried once gets half of the deadline, like one that has not been retried. A prover that boasts could always hold a batch for that long, so it gains nothing. Honest provers that fail a task twice, or take half of the deadline over it, still set the rule off.

**Test.** `TestASlowTaskIsNotTakenForAStrandedOne`, in `internal/role/scheduler/plan`.

**Cost.** A batch whose one retry is slow to be found late is cut again up to a quarter of the deadline later.

**Other worlds.** Worlds 10230 and 10545 began to refuse a light load at the same time, but not because of those fixes. A world draws its events and its provers' noise from one generator, so any change to the planner gives a seed other events. We replayed the new events on the planner from before the fixes and on the one after, with eight other noises each. World 10230 failed eight times on both, and 10545 five times before and four times after. They belong to K9, as does 11243, and are in its test:

- In 10230 only the four slowest provers hold the light tenant's version, so its requests are priced by their speed.
- In 10545 and 11243 the versions' batches are forecast at two to four times their true cost, minutes after a slow spell, and a dozen or two of open batches then fill the headroom.

**All the worlds.** With this fix, none of the fresh worlds 20,000 to 20,499 fails, and two did before the fixes C2 to C13. That is too few to tell the two apart. `make check-worlds` fails: of its worlds 0 to 999, none is late, but 370 and 497 refuse a light load. Both passed with their old events, and both are K9 too. Given their new events and six other noises each, 370 failed five times before the fixes and six times after, and 497 four times and three.
