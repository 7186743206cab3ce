# Widening the checker

The problem: independent reviews of 23ac7a9 broke promises 2, 3, 5 and 8 on real clusters, and every one of those bugs lay outside
[the checker's](checker.md) faults. It damaged only archives, used one model, and never restored a cluster or moved a clock. Its
last long run had also seen 34% of results late on a saturated client, which showed nothing either way. The store was about to be
replaced, so the new faults had to know nothing of its files.

## Decisions

**Clocks and slow disks are dials in Go's standard library.** Linux's time namespaces don't move the wall clock, and Go doesn't read it
through the C library. A control group can throttle a disk, but not delay just its fsyncs, and a hook in the system would be test code in
the product. So `checker build` overlays a few lines on `time.Now` and `syscall.Syscall`, which read a mapped file. The cost is that the
program under test is not byte for byte the one that ships.

**Damage is drawn by kind of file, and aimed by value.** In 23ac7a9, 48 faults of random flips and 48 of cut files broke nothing. Flips
aimed at the bytes of recent IDs, tenants, versions and claims broke a promise in 3 runs of 3, within four faults, when the store was running. So both kinds
are played. After damage to a running store the fault always restarts it: until then damage may lie unread, and the next fault could make a majority
impaired with no store knowing.

**A restore excuses one stretch of time, and nothing else.** The operator knows when the backup began and when the nodes stopped. Each era
is judged as a whole history in which the answers from earlier stretches were never heard. Clients then send other claims under the freed IDs, so an
abandoned history that returns shows as two outcomes. Versions and tokens are held still during the stretch, so their checks need no excuse at all.

The first go-on fault did not find the takeover in 23ac7a9, only that the survivor never rejoined: its history had to stay longer than the
new one. With twice the work before the stop, it found wrong scores in 2 runs of 2.

**Lateness has its own process.** The first idea was to excuse a result that was seen late if another of its batch had been seen in time, and the
checker had measured its own stall. It failed its trial. With the checker sharing one core with six busy loops, at 600 requests a second, that explained 1,005
results and left 43,414 of 51,367 late, though none provably: the clients queue behind each other far longer than they are ever stalled. So it was
removed. A small process now makes one request in fifty and does nothing else.

| The checker's process | Clients saw on time | The timekeeper saw on time | Provably late |
|---|---|---|---|
| Starved as above, the timekeeper on the same core; a healthy cluster | 12% of 49,827 | 1,071 of 1,071 | 0 |
| Not starved; a cluster that was late | 78% of 47,551 | 78% of 874 | 21% |

**Busy is not always right.** With the limit of four versions planted again, the system refused 92% of a light load and was never late, so the plant was
missed. `--light` now demands that 99% are accepted.

**A planted bug needs a control.** `groups-never-grow` was once "caught" by a run that failed without it too. `plant --control` makes each run both ways.
Plants that needed luck now bring their own: `trusted-root` spoils every root, `held-up-switch` delivers a late copy of every switch, and
`second-record-counts` pauses inside its race.

## The known bugs, in 23ac7a9

| Bug | Fault | Found |
|---|---|---|
| Forty models | `--models=40`, 35 a second | Of 4,819 accepted, 3,102 provably late or failed; 292 failed |
| A flipped bit | `aim-running` | 404 for finished requests and for the active model in one run; redundancy never returned in two. `aim-stopped` found nothing in 24 faults |
| A survivor takes over | `go-on-and-return` | 137 and 124 wrong scores in two runs, and a cluster that stayed down |
| A backup that never restores | | Not played: that commit has no `backup`. It is planted as `backup-behind-state` |
| One wrong clock | `jump-gateway-clock`, `jump-scheduler-clock`, `jump-all-clocks` | 78, 131 and 28 requests failed early |
| Results hidden from an audit | `jump-store-clock` | The period's audit found 556 of 1,139, in six faults. Two faults had not shown it |
| Slow disks | `slow-all-disks` | 438 of 512 submissions got 503 or nothing |
| A stalled log | `stall-logs` | 196 accepted, and none done |
| A revoked token returns | `fill-gateway-disks` | At both gateways, both times |
| Small provers beside a large one | `add-spare-provers` | 6,778 of 29,787 late, 3,231 provably |

A stopped store once lacked segment 153 while it had 154, and b9af88a changed a test to excuse that. The checker excuses no such hole: it runs `fsck` after
every damage, and restores volume snapshots that were taken under load.

## New bugs

| Commit | Fault | Bug |
|---|---|---|
| eae89cc | `restore-last-backup` | `restore` skipped a wiped store whose address was not the host's own. Fixed |
| eae89cc | `truncate-running` | Four bytes cut off the index's manifest made Pebble reuse sequence numbers, and panic at every start. Fixed. Damage now favours the ends of files |
| c96be75 | `go-on-and-return` | A survivor that started before the other stores served the abandoned outcomes. It had been documented as a limit, but a power cut brings it about. Fixed |
| c34a713 | `slow-all-disks` | With versions being switched, 8 to 51% of submissions had no answer in 6 s, in 8 runs of 9. Gone with the new store |
| 88e6d78 | `flip-stopped` | A store that started while `fsck` held its lock exited. Fixed |
| ac4ebcd | none; overload | With a deadline of 20 s, 924 of 51,909 accepted requests were late, 139 provably |
| a81cb86 | none; six provers on two cores | 10,206 of 47,551 were provably late |
| b35b806 | `wake-stores-late`, then `flip-running` | A flipped bit in a segment was still there after 4 minutes. A scrub rests for a hundred times as long as it took, by the clock, and the fault before had paused stores. That cause is inferred, and was not reproduced. Frozen time no longer counts |
| b35b806 | `jump-gateway-clock` beside a restart of the stores | `status` said that there was no scheduler and no store while the other gateway worked, since the broken gateway answered first. Fixed |

## Runs

An independent review made these. Each run is a whole cluster on one virtual machine of 8 cores, with three or five stores, a deadline of 40 s and revocations.
Each ends in a calm of 45 s to 3 minutes, where lateness is judged. The load is 20 requests a second, or 200 with seeds 129 to 131.

| Commit | Seeds | Faults | Of them flipped bits | Accepted | Failed, or provably late | Seen late | Promises broken |
|---|---|---|---|---|---|---|---|
| e84edb5 | 24 to 31 | 714 | 128 | 97,919 | 0 | 185 | 0 |
| b35b806, with the checker of 028051a | 124 to 131 | 691 | over 120 | 318,848 | 0 | 424 | **1**: the scrub above, which ended seed 128 after 36 faults |
| 280cd21, with both fixes | 128; 224 to 227; 229 to 234 | 563 | 116 | 64,267 | 0 | 42 | 0 |

"Seen late" leaves out requests that were open during a restore. None was late in a calm. Most of the late ones met a gateway whose clock was wrong. In the two cases that were
looked into it was a year off, so it took every certificate for invalid and could make no new connection. The clients choose a gateway at random for each call, and waited at that one: the worst
saw its result after 158 s.

**Planted bugs.** All 35 were run to the end at e84edb5, each with its control, and **four were missed**.

| Missed | Why | Now |
|---|---|---|
| `tokens-forgotten` | A gateway answers a token that it doesn't know with 503 until it has heard from the stores | The bug removes that too. The judge still can't tell that 503 from a rightful one |
| `never-busy` | The provers kept up with the 1,000 requests a second | Twice the layers, at 1,500 a second |
| `warning-ignored`, `read-uncommitted` | The runs failed, but by another promise: the cluster stopped before a false answer was seen | Both also keep the gateways from noticing a loss |

All four were then caught, and the other 30 of the built-in stores again. `old-authority-forgotten` is new, and was caught at 280cd21.

**On 16 machines**, b35b806 ran the 60M model beside three small ones, at 400 requests a second, for 16 minutes. One of its three versions had exactly 64 slices. There were
84 faults, most of them real partitions and power losses, and 13 replacements of the certificates. All 391,485 accepted requests had a verified result within 34 s, and the
longest gap in acceptance was 20 s. The script of the faults failed to start one store again, so the run had **no audit and no last reading**, and is only a rehearsal.

**A test that undid its own damage.** `TestAFlippedFactIsNeverAnAnswer` once failed because `fsck` found nothing. A store that is killed during a scrub leaves hard links to its
tables, so the test had flipped each bit twice. With those links made on purpose it failed in 9 cases of 10. It now makes them every time, and both it and the checker damage each file under one name.
