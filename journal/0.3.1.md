# Release 0.3.1

This round is for bugs, and adds no features. It has four stages: bugs, speed, bugs, and bugs with the release.

## Stage 1

In progress. It is for lost data, wrong answers and holes.

### The formats

They were agreed at the start, so that they change once.

- The storage's format goes from 2 to 4, by one stop and `store migrate`. No version is compiled again, so open work outlasts the stop. Later stages add to format 4 until it is released.
- Calls between nodes may change freely, since 0.3.0 can't run beside 0.3.1.
- The ledger may gain fields, commands and tables. A field's absence means what 0.3.0 meant. That covers commands that name what their sender saw, a job's counts by class of length (REC2), and an entry for each token (AC18).
- Receipts, cards and the commitments of published versions stay as they are.
