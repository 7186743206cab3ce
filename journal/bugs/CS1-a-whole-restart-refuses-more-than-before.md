# CS1. A whole restart refuses more than before

**Found by** timing 0.3.0 in turn with 0.2.1, three times each, on 32 threads of a Zen 3.

| Scene | Refused: 0.3.0; 0.2.1 | Core-ms a result |
|---|---|---|
| `rollouts`, squeezed so that two rollouts and every node's restart fall within 20 s | 10 to 20%; 0 to 10% | 89 to 98; 54 to 57 |
| `average-hour` from a cold start, with two or three versions of the 60M model published | 5 to 7%; none | 60; 43. A warm cluster takes 25 |

The refusals are answers of busy, so no accepted request is harmed.

**The cause was not traced.** We guess at [the warming of keys](../warm-keys.md). A new prover hashes the keys of all four cuts of each large version, which takes 23 core-seconds for the 60M model. It also withholds each large version for up to 6 s, and keeps its turn at loading meanwhile.

**To try.** Warm only the versions that are in use, and give up the turn at loading before the wait. Offer a version at once while no other prover offers it.

**Test.** There is none yet.
