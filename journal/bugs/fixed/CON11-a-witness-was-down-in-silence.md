# CON11. `submit` said nothing when its witness was down

**Found by** an independent test of the clients, in stage 1.

**How it showed.** The only witness was killed. `submit --log-key` left the folder undated, with no note.

**Cause.** A network with no witness and one whose witnesses are down gave the same answer, and `submit` passed over both. It also dropped the count of batches that were left.

**Fix.** The gateway says in a header how many witnesses it asked. `submit` has a note and `undated` if none of those cosigned, or if a batch was left. It still says nothing if one witness of several is down, since the folder then has a date.

**Test.** `TestARunSaysThatItsWitnessIsDown` and `TestACosignatureOutlastsItsWitness`.

**Cost.** None.
