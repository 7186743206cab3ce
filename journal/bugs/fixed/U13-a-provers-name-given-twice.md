# `prover add` in an old copy of the folder gave out a name that was revoked or in use

**How it showed.** The command said that the prover would take work as soon as it was up. Its name had been revoked from the newer folder, or belonged to another machine.

**Cause.** The next name was chosen from the folder alone.

**Fix.** The stores note each name that is added, and the command passes over those and the revoked ones. If they don't answer it goes on, with a warning, since provers may be added to a cluster that is stopped. It refuses a folder whose keys the gateways know to be old.

**Test.** `TestAnOldCopyGivesNoProverAnothersName` in `internal/admin/access`.

**Cost.** `prover add` waits up to 4 s for the stores. A restore counts the noted name as a change to the tokens.
