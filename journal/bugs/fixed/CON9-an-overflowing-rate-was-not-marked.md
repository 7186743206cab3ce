# CON9. An overflowing rate was not marked

An independent test of the clients got 1.65e38 for an infinite `Exp`, with no mark. [PRF5](PRF5-a-word-past-the-end-was-not-marked.md) has the fix and the test. The proof marks it, since another clamp in the card would change published commitments.
