# CL17: extract gave an earlier night's receipt

An independent test of the clients found it.

**How it showed.** In a folder where a name had been used again, `extract` gave any night's receipt for the ID.

**Cause.** It took the last match, in the order of the lists' hashes.

**Fix.** CL12's rule keeps new folders from having two. In an old one, `extract` takes the list of the latest line in `jobs.jsonl`. An earlier receipt is had by giving its list in place of the folder.

**Test.** `TestAJobIsWhatWasAcceptedAndNotItsName/AFolderThatHasHadTwoInputs`.

**Cost.** None.
