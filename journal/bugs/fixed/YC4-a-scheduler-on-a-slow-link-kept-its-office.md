# YC4. A scheduler on a slow link kept its office

An independent test of the core narrowed the elected scheduler's link to 500 kbit/s, beside a healthy standby. It stayed for 35 to 60 s, and in two runs of four about a quarter of the accepted requests missed a deadline of 30 s.

**Cause.** The election rests on small greetings, which still passed.

**Fix.** Each scheduler times a small call to every gateway and sealer, once a second. On that link they took 0.4 to 2 s, since they waited behind proofs. If most are held up, of both roles, for five seconds of eight, the scheduler counts as starved, and gives way at most once in five minutes.

**Test.** `TestASchedulerWhoseLinkIsFullGivesWay` and `TestOnlyALastingDelayOfMostPeersIsAFullLink`.

**Cost.** Those calls. It does not notice a link that drops large packets, a slow path to one role alone, or a slow link if half of those peers are on the scheduler's side of it.
