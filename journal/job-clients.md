# The clients of a job

## The problem

`submit` made four calls a claim, held every result in memory, and kept 2 KB a claim on disk. It hashed the seal and the card again for each result, and checked a signature for each inclusion file.
A job should take a few calls, flat memory and under 1 KB a claim, at 50,000 results a second on four cores.

## The choices

| Question | Taken | Not taken |
|---|---|---|
| What ties results to claims, once the file is gone? | The digest of the lines, in `jobs.jsonl`. It is checked with a job's last line, and only then is anything kept. So `submit` and `fetch` share one path | Each line's commitment: 100 bytes a line, or 1 GB for ten million. The Go client does keep them, since its caller acts on each result as it comes |
| Where does a run resume? | At a whole job, whose list is written in one step | At a page. That needs a log that can be torn, and fetching a job again takes seconds |
| How are the paths kept small? | A line leaves out the tail of each path that an earlier line had: 502 bytes a claim | Zstandard alone. Its three levels gave 789, 707 and 555 bytes, for 10, 19 and 106 µs. At 707 the folder had 955, with no room for longer IDs |
| Is the salt key the right one? | The first job's 409 says so, and spends nothing | Asking about each ID, as lone requests must |
| Python's threads in one folder | A run that waits for the folder sends its claims meanwhile, if the folder has its salt key | Many writers, which would have to merge checkpoints and acceptances. Eight threads take 1.7 to 2.2 s with a folder, and 1.1 to 1.3 s with none |

Parquet's cells go through the same matching and parsing as a text's. Turning the file into CSV first would have made an empty string a missing one.
With one bit flipped, the library returned 19 rows of a file of 3, and no error. So the rows are now counted against the footer. A flip in a value still passes, if the file has no checksums.

## A million claims

All figures are from a Zen 5 whose 32 cores were all busy with other work. The same code then took up to 1.6 times the CPU from one run to the next, so trust only large ratios.

The roofline of a demo claim in the client is about 15 core-µs, by estimate: 6 for the path's Poseidon2, 3 for the log's SHA-256, 3 for base64, and 3 to read and spell 43 floats.
The first client took 270, in a flat profile. These are core-µs a claim, from profiles of 200,000 claims in CSV:

| Step | Before | After | By |
|---|---|---|---|
| Read the input | 46 | 13 | Keeping the private copy parsed, in package gob's encoding. A table was spelled as JSON, and that parsed twice |
| Decode a result | 26 | 8 | `go-json-experiment/json` |
| Verify its receipt | 32 | 19 | Remembering each batch's statement. We had guessed a gain of 5%, and left it out |
| Inclusion files | 25 | 7 | Passing them on as verified. Each was written, parsed and written again |
| Pack the list | 24 | about 10 | Tails, and the fastest level. A map of the tails took 16 by itself, in cache misses, so each tail now lists its children |
| Python: write a row | 54 | 2 | Passing a job's numbers as bytes |
| Python: read a result | 23 | 11 | Making arrays of 256 results at a time. A million took 2.2 GB, and now 0.2 |

Four jobs are now collected at once, each into a scratch file. So a kept list is verified once: if it falls short, that file is dropped. It was read twice before.

| | Before | After |
|---|---|---|
| The client's core-seconds for a million, from CSV to scores | 307 | 148 |
| Its memory | 800 MB | 550 MB |
| The folder, in bytes a claim | 955 | 749, and 890 with UUIDs |
| `BenchmarkOutcomes` on four shared cores, five runs each in turn | 28,000 to 37,000 a second | 36,000 to 52,000 |

Eight later runs of that benchmark gave 47,000 to 57,000, with a median of 53,000. Other programs and the test's gateway shared the four cores.

On four cores, shared with the whole cluster, the million takes 150 s and 506 core-seconds: 148 in the client, 171 in provers and sealers, and 186 in the service.
That is 16 s of 32 cores, and about 8 s more in which one core reads the table. The aim of 60 s has not been timed on an idle machine.

## A lone result

Once a request was decided, the client made four calls in turn: for its receipt, its seal, its inclusion file and a proof of consistency.
The last two now run beside the seal's. With 30 ms for each call, `BenchmarkLoneResult` went from 138 ms to 98, in three runs of each.
The rest is 159 KB and about 8 core-ms for the seal, which no tenant can share with another. To send the seal with the receipt would gain nothing, since the log's two calls would then be the wait.

A wait for many requests now brings their inclusion files, which saves a call and a signature for each. That was not timed by itself.
Before a new salt key is used, `POST /v1/known` asks about 1,024 IDs at once. For 60,000 that takes 1.6 s, where it took 29. With only 32 reads of the stores at once it took 12.

## What went wrong

- Collecting four jobs at once stalled for tens of seconds, and gateways took 243 core-seconds for the million in place of 90. A segment of 16,384 rows takes 31 MB of their cache, which then had 80, and each row looked its segment up anew.
  A larger cache only moves that limit, so a long answer now holds its segment, and waits its turn for the room. The 90 is with both changes.
- A value that the model can't take was refused as "line 1" when it was on a table's line 2, and only after the earlier jobs had been accepted. `submit` now quantizes each line as it reads it.
- One of eight Python threads raised `AttributeError`. Before Python 3.12, `sysconfig` fails if two threads first use it at once.
- Each newcomer to a shared poll cuts its call short within half a second. So under steady arrivals a gateway that took longer could not answer for up to a minute. A poll now takes no newcomer after six calls with no news.

## Two faults in the table of scores

- `fetch --scores` wrote `false` under `saturated` for a claim whose input had been clamped, since only the claim shows that. The cell is now empty unless the receipt is marked. The folder could keep the marks, but they say something of the claims, and it is for others to read.
- `--scores` took any file that began with a byte order mark and `index,id,` for its own, so it would replace a table of claims with those columns. The header's end must now match too.
