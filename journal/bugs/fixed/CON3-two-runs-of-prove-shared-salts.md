# CON3. Two runs of `prove` shared their salts

**Found by** an independent test of the clients, in stage 1.

**How it showed.** The salt that was shown for Monday's row 0 confirmed a guess of Tuesday's row 0.

**Cause.** A salt is derived from the tenant and the ID, and `prove` gives a row with no ID its number.

**Fix.** Such a row's salt is derived from its values too. `salt --receipt`, `verify --salt-key` and `audit --claims` try both salts. Deriving the ID, as `submit` does, would have changed each receipt's documented ID.

**Test.** `TestANumberedRequestsSaltDependsOnItsValues`, and the script `prove.txtar`.

**Cost.** `salt` needs `--receipt` for such a row. Receipts that 0.3.0 made keep their shared salts, and so does an ID that a user gives in two runs of `prove`.
