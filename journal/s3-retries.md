# Trying S3 again

## The problem

A proxy answered one `PUT` of a restore with 503 SlowDown. The restore left 264 of 266 segments on the store's disk, and exited 0. Into PostgreSQL, it exited 1.
The bucket's client made one try, and the restore took any failure of the cold bucket to mean that the store would move the rest later. But the restore packs because the disk may be too small for all.

## The options

They were weighed by reading the callers. Only the chosen one was built.

| Option | |
|---|---|
| A loop of our own around each call | One more loop beside a dozen, with its own list of the answers that pass |
| The S3 client's policy everywhere: ten tries, with random pauses of up to 1 s | A node on external storage already repeats each operation until its deadline, and counts single failures to find a stuck transfer. A silent call would fail after 100 s in place of 10, and a scheduler would stand down that much later |
| Three tries everywhere, as AWS's own clients make | If one call in five fails, one in 125 fails thrice. A restore makes thousands |
| **The client's policy for commands and the cold tier, and one try for nodes on external storage** | Every caller then has exactly one loop |

## Conditional writes

If a first try lands and its answer is lost, the second gets 412. We report that the object exists, and never that it is ours: two repairs may write the same bytes under one incarnation's name.
Every caller was read. A repair takes the next counter, a marker is read back, a rewrite reads again, and founding a bucket wants that answer.

## Other commands

We searched the commands for warnings and for loops that an interruption ends, and found no other that stops short and exits 0 without saying so. `store migrate` does exit 0, with a warning, if a version that is not active can't be compiled.
