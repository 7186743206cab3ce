# EH3. Another key's old retirement held up the master key's

Seed 42069 of the operators' histories showed it.

**How it showed.** With a store away, `keys replace master-key` retired the old key, and then exited 3. It did so only if some other kind of key had ever been retired.

**Cause.** Every retirement ended by waiting until all stores had the notices of the other kinds. A master key's is not among those.

**Fix.** A master key's retirement skips that step.

**Test.** `TestAMasterKeyIsReplacedWithAStoreAwayThoughOtherKeysWereRetired`.

Seed 42074 was a fault of the histories. They renewed certificates with the prover down, and wanted exit 0 where the guide gives 3. With no prover they now replace only the keys that it does not hold.
