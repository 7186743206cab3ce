# A resumed `submit` made a second salt key, and spent IDs under it

**How it showed.** A run was resumed in a container that did not have the salt key. It made a new one, and sent the remaining claims under it. Once the container was gone, those could be neither sent again nor tied to their receipts.

**Cause.** `submit` made a key whenever the file was missing, and the folder did not record which key it was begun with. Python hid the note that a key had been made.

**Fix.** The folder has an empty file for each tenant, whose name is derived from the key. With another key, or none, a run that needs one sends nothing and makes no key. Python keeps no folder by default, and a folder may be lost together with its key, so before `submit` makes a key it also asks the network for the input's IDs, and stops if any is known. Python warns when a key is made.

An independent review broke the first fix in two ways. It asked for only 64 IDs, so new claims at the start of the input hid the others. And another key that existed already spent the remaining IDs, if the folder was new, as it is in each call from Python. Now every ID is asked for before a key is made. With a key and a new folder, those of the first 64 requests that the network knows are sent again, which spends nothing, and the run stops if they are conflicts and none is the same as before. A 429 for one of these calls no longer stops the run.

That left one case: an input that began with 64 new claims was still sent under another key that existed. So that check now goes through all the IDs too, and ends early only once a claim has shown the key to be the right one.

**Test.** `TestAFolderKeepsToItsSaltKey`, `TestNoKeyIsMadeForAJobThatWasBegun`, `TestAJobThatWasBegunGoesOnOnlyUnderItsKey`, `TestNewClaimsDoNotHideThatAJobWasBegunUnderAnotherKey` and `TestARateLimitDoesNotStopTheFirstRun` in `internal/tool/submit`, and `test_a_call_that_has_lost_its_salt_key_spends_no_id` in Python.

**Cost.** A run into a new folder first makes a call for each ID, and so does each call from Python. A claim that was changed looks like one under another key. So if it is the only known one, it stops the whole run, where it used to be refused alone. An input that has all its own IDs and salts no longer makes a key. `--json` has `new_salt_key`, and the Go client has `Known`.
