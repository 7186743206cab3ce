# An audit that reads the scores and the claims

## The problem

An audit of a folder verified receipts and gave counts. People read the files beside the receipts, and it passed after every score in
`results.jsonl` had been changed. Of a million results with 900 planted repeats it said "Problems: 0". It held a map entry for each result,
and all of `receipts.jsonl`. `extract` parsed every line of every list, and needed the job's name.

The figures are for that million: made-up claims of six values, three small forests, 300 IDs sent again in another job, 300 sent to another model, and 300 claims under new IDs.
They are single runs on three cores of an EPYC that other work shared, so the processor's time is steadier than the clock's.

## Joining in bounded memory

Scores, claims and repeats are all joins on an ID.

| Option | Why not, or why |
|---|---|
| Maps | 690 MB for a million with no join at all, and it grows |
| Walk the results and a job's list side by side | Lone requests are kept in the order in which they ended, and a folder may have many inputs |
| A temporary Pebble database | Not built. A kill would leave IDs and claims' values in a named folder |
| The sorter of package `twice` | Its records have 32 bytes, and can't hold outputs |
| **An external sort of byte strings, in one unlinked file** | About 150 lines, and it serves three sorts |

| Audit of the folder | Seconds | Of processor | MB |
|---|---|---|---|
| 0.2.1, receipts alone | 25 | 47 | 690 |
| With the files of results | 28 | 49 | 183 |
| With a table of scores, dated rows and the inclusion files' signatures | 34 | 66 | 197 |
| With that table, rows and claims | 47 to 60 | 75 to 85 | 223 to 235 |
| Half as many results, with rows and claims | 16 | 29 | 221 |

Rows from the cluster took 14 s, and through a gateway with an auditor's token 12 s. Each held 520 MB, for some segments at a time. The cluster's rows equal the folder's dated ones.
All 900 repeats are found: 600 by their IDs, and 300 by their values.

## Which rows should a file have?

The first plan was that each receipt must have a row. That is false of honest folders: a second input may write its scores elsewhere, and a longer run may be interrupted.
Guessing from shared seals or from the order of the list fails too, since one seal can serve two runs.

So there are three rules, and none guesses. The rows' numbers must count up. A file that has one line of a job must have all of its results.
And a run notes an outline of each file that it writes into its folder: the number of rows, and a hash of their IDs, marks and which have scores. A hash of the file's bytes would fail a table that
has only been saved again. Reading the file back cost a `fetch` of 500,000 about 2 of its 27 s of processor.

An older folder has no outline. A file of lone requests that has lost its last rows then looks honest, and the audit only counts the receipts that have no row.
Whoever owns a folder can also drop a receipt with its row. Only the log shows that.

## Times

An inclusion file in a folder has a time, but without the log's key that is the folder's owner's word. The column is null then, so that nothing in the table is unverified.

## One claim

| `extract`, among a million | Seconds |
|---|---|
| 0.2.1, which parses all | 7.8 |
| Search the bytes, and parse only the list that has the ID | 0.7 to 1.3 |
| Parse only from where that list's tails begin anew | 0.6 to 0.9 |
| And an index of hashes at each list's end | 0.24 to 0.43 |

Keeping the lines since the last such beginning, to spare a second pass, was a wrong guess: on lists with no index it took 1.1 to 1.4 s and 375 MB.
The index is a skippable frame, so 0.2.1 reads these lists, and no second file can go stale. It adds 4 bytes a line.
