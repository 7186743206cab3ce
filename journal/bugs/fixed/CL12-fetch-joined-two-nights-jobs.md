# CL12: fetch joined two nights' jobs

An independent test of the clients found it.

**How it showed.** A retention freed a nightly job's name. The second night's `submit` was killed after `night.0`, and `fetch` gave the first night's `night.1` with it.

**Cause.** The folder knew jobs by name, and a later line of `jobs.jsonl` replaced an earlier one.

**Fix.** In one folder a name stands for the same claims for ever. `submit` compares each job with the folder's record before it sends anything. Linking each line to the one before it would have allowed the reuse, but such a folder has two results for one ID, and so fails its audit. In a folder that 0.2.0 has already mixed, a line with a new digest voids the jobs that followed the old one.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/ANameThatHasExpired` and `AFolderThatHasHadTwoInputs`.

**Cost.** A nightly run needs a new name or a new folder, as the guide already said.
