# A second reading, before formats 2 froze

**The problem.** The receipt, the card, the segment and the log's leaves were about to freeze, and much had changed since f5c9bd12 that only its author had read.
A reviewer who wrote none of it read each argument, then its code, and then wrote forgeries.

## What broke

No proof did. Each test here failed before its fix. Those of the audit are in `internal/tool/audit/forgery_test.go`.

| An operator could | Because | Now |
|---|---|---|
| Log a new result under no owner, which is [Y12](bugs/fixed/Y12-an-erased-tenants-leaf-can-be-anothers.md) again | Verifiers skipped the owner in a tree of any other size than 2²¹ | Only a receipt of format 1 may be in such a tree |
| Add a false twin, with any leaves, at a period's start | The audit refused one only after a segment with outcomes, and from outside it knew of just one earlier entry | No segment of 0.1.0 may follow a later one. No twin's tree has 2²¹ leaves |
| Put an erasure's notice, or a made-up failure, into an old twin that had lost a key, and keep every checkpoint | A twin's root comes from its old leaves, and nothing tied its list to those | A twin has no notice, and each outcome's leaf must be in its tree |
| Keep segments from two consecutive audits from outside: by showing the first an early checkpoint, or with the months 1 1 1 1 **2 2** 1, and later another 1 | The second audit followed only the times, and only from the first's checkpoint | It repeats the first's search, and verifies and reports all from there |
| Do that again after this fix, by naming a notice past the log's end | The audit then took a later checkpoint, and printed that one | It prints the one that it searched |
| Cut a witnessed period short | Any old cosignature would do | It must be from at most 10 minutes before the period's end |
| Expire today's outcomes under a retention of ten years, from outside | The dates of the notice, and of the segment that it names, were compared with no others | They must be in order with the period and the log's end |
| Show an old notice as an expired outcome | Both could have the empty owner | An outcome must have a tenant |
| Hide a live tenant by one notice of erasure | The report gave only a count | It names the tenants. We thought of refusing outcomes after the notice, but a notice can simply come later |

Two more faults needed no dishonesty.

- From outside, a twin that had lost a key failed the audit if it came after one that had not.
- In floats, a column of weights that were all zero could lose its bias with no mark: 0 for 2^-78. Such a column needs no check of its window, but it then has no term to stay inside when a great input
  pushes the bias out. Its bias is now added afterwards. It took a bias that is as far above 2^-148 as the other columns' biases are above their weights, so no trained model is likely to have met it.

## What held

- **Levels.** A defined column is in a polynomial only by its cube, and its definition is of lower levels, so each coefficient is final before its sum-check. ν is drawn after the values, and its powers begin at 1.
  `soundness` charges a degree of at least 149, where a level has 48. In a seal every new value is padded. The new forgeries send another cube root to a verifier whose challenges are known, and trade two columns of a level.
- **ePrint 2025/118.** At most four rounds of a hash are outside the commitment. A chain of twelve Sums has degree 2^12, and one permutation has 28 rounds of cubes. This is an argument that the attack's circuit can't be built, and no proof of Fiat-Shamir.
- **Folded lists.** A count in the padding of a folded axis is refused, whichever axis goes first. Counts that go straight to the opening still have all their padding past the list's end.
- **Floats.** The seven lemmas are what the code does. 1,500 random programs of six exact operations, with constants and 200 inputs each, matched Go's exactly, and kept every range. The test keeps 25.
- **Tiles.** We expected `tlog` to skip some tiles' hashes when several subtrees share a tile. The version that we pin does not.
- **Keys**, by reading alone. A disclosed key opens one section. All that is written after a new master key needs its generation, but for the hashes of IDs.

## Left

- A failure has no format, so a verifier takes one in a tree of any size. Only the audit's rule on order holds it, and an audit from outside knows that order only from where a run of audits began.
- A batch of 0.1.0 may have a row whose request had an outcome already. If that is its tenant's only row there, the twin's original keeps it after the tenant's erasure, until the segment expires.
- An audit checks a twin by making it again, byte for byte. So `MakeTwin` is as frozen as the format.
- The ring's wrapping key covers `Disposal` as this release encodes it. A node can't open a ring whose `Disposal` has a field that it doesn't know, so no rolling upgrade may set one.
