# DL1: a job's scores gave way to other claims' scores

An independent test of the clients found it.

**How it showed.** Once the job `night` had expired, another night's claims under that name and the same IDs replaced the file of results, and the run exited 0. With `--no-receipts` the old scores were gone. So did the job `night.0`, with no retention.

**Cause.** Like YL2 and NL5 before it. Five guards each reasoned about one way in which a run might lose a score. Those for jobs compared only IDs, and only of this run's jobs.

**Fix.** One rule, at the one place where either file is replaced: the finished draft must still have each score of the old file. A score is its ID, version and outputs. A line that has a fingerprint may also give way to the same request's score, so a damaged file is still mended. Four guards are deleted.
The fifth, by IDs, now only saves a run from being sent in vain.

| Option | Why not |
|---|---|
| Give a job's lines their input commitments | Files of 0.2.0 and tables have none, and each line grows by 85 bytes |
| Compare only the values, for lone requests too | Tried. `TestSubmit/DamagedFolder` failed, since a flipped bit then looked like another score |
| Set the old file aside, and go on | Nothing is lost, but a reader of the file gets another night's scores under the same IDs, with exit 0 |

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/NoScoreLeavesAFile`. The tests of the deleted guards are unchanged.

**Cost.** A run that replaces a file reads both once more, and holds 8 to 24 bytes a line. A changed claim is now refused at the run's end, and not at its start. A job that another version has scored again, after a restore or an expiry, needs another `--results`.
Two runs with different folders that finish at the same moment can still both pass the check.
