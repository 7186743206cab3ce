# A resumed `submit` made a second salt key, and spent IDs under it

**How it showed.** A run was resumed in a container that did not have the salt key. It made a new one, and sent the remaining claims under it. Once the container was gone, those could be neither sent again nor tied to their receipts.

**Cause.** `submit` made a key whenever the file was missing, and the folder did not record which key it was begun with. Python hid the note that a key had been made.

**Fix.** The folder has an empty file for each tenant, whose name is derived from the key. With another key, or none, a run that needs one sends nothing and makes no key. Python keeps no folder by default, and a folder may be lost together with its key, so before `submit` makes a key it also asks the network for the input's first 64 IDs, and stops if any is known. Python warns when a key is made. A run into a new folder with another key that exists already is taken at its word.

**Test.** `TestAFolderKeepsToItsSaltKey` and `TestNoKeyIsMadeForAJobThatWasBegun` in `internal/submit`, and `test_a_call_that_has_lost_its_salt_key_spends_no_id` in Python.

**Cost.** The run that makes a key first makes up to 64 calls. An input that has all its own IDs and salts no longer makes a key. `--json` has `new_salt_key`, and the Go client has `Known`.
