# XS3. A keyring of a history that was given up replaced the cluster's

An independent test of earlier leads saw the first case once. The second was found by reading.

**How it showed.** A replica of the bucket got an undone `keyring` after the go-on, and no gateway could start. And a database of an undone history could overwrite the keys that the cluster had made since.

**Cause.** Whichever of the database's and the bucket's had the higher serial number won, at any time.

**Fix.** The bucket's copy says in which incarnation it was made. A running cluster takes no copy of an earlier one, and overwrites it only with a keyring that it has changed itself. A go-on or a restore takes the higher serial number, unless the bucket's was made after the other was left behind. Overwriting a late copy at once was rejected: it may be the only one under the present master key.

**Test.** `TestAKeyringThatArrivesAfterAGoOnIsNotTaken` and `TestADatabaseOfAHistoryThatWasGivenUpBringsNoKeyring`.

**Cost.** While such a copy is there, each node compares the database with the bucket every 10 s.
