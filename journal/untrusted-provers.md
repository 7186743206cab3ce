# Stragglers, liars and failover

## Who lied?

Two slices' proofs both verify and don't meet. Either prover may have made up its activations, or whoever ran the forward
pass did.

**Voting** was the first design: redo the disputed work elsewhere and blame the outvoted. It needs three provers, two of whom
may be in league, and it redoes three slices for one lie, since a liar's proof fails to meet on both sides.

**Truth flows downhill** instead. The ends' commitment to the inputs is bound to the batch root, and a valid proof that reads
true commitments writes true ones. So the first proof that contradicts its source is wrong for certain, and only it is redone.
Whether its prover or the forward pass is to blame is then settled by a second run of the pass, and if the two runs differ,
by the scheduler running that chunk itself. That is 512 rows, about 0.4 core-seconds for the 60M model (the manifest's estimate),
and it works with one prover as well as with a thousand.

That argument had a hole, which an independent review found. A valid proof writes true *tensors*, but not always the true
*commitment*: a codeword with one wrong symbol verifies too, and no honest reader can meet it. Its readers were thrown away
for ever, and the batch failed. So a little voting came back: if redoing the reader doesn't help the writer is redone, and
blame needs a commitment that two provers have made.

That was too sure of itself: a true tensor has many commitments that verify. A review [found it out](attacks-on-the-service.md),
and half of the vote came back.

A false forward pass changes the batch root, so finding it late costs the whole batch. Running every pass twice would cost
about 5% (by the manifest's estimates). It is done only for new provers, and for ten minutes after any lie.

Simulated, with 2% of all proofs corrupt and 1% of all tasks lied about: 0.0182 core-seconds a result against 0.0171, and no
change in p99. With one prover lying always, one half the time, one corrupting and one stalling, out of twelve: the three
cheats were banned and nobody else was blamed once.

Banning at the first offence was rejected without a trial: a drill with `--faults` gives *every* prover a 3% chance of cheating,
and would ban them all. Guilt now wears off with good work, so that the line falls at about one task in five.

## Stragglers

A task is late at twice its kind's recent time. Two things went wrong.

**Copies starved a short task.** With three copies under way the oldest is cancelled, and only the part of the allowance that
came from the task's cost grew with each copy. A forward pass of a millisecond whose answer took a second to arrive was
cancelled every 0.3 s: a test that should take 13 s took 99. Now the whole allowance doubles.

**Two tasks on one core** doubled every task's time, and so the wait to notice a stall, for nothing. 50 simulated one-core
provers under overload, with tasks three times as slow as predicted: p99 109 s and 14.8 results a core-second. With one task
each, and a long wait for a copy planned for: 69 s and 18.0.

## Taking over

A new scheduler could ask provers for their proofs and graft them into its tree. That is a second way in for untrusted
data, with cases of its own, such as a join without its children. Instead a prover only says *which* tasks it has kept, the
scheduler sends those tasks back to it, and it answers from memory. Every answer takes the one path, and the price is
verifying the kept proofs again.

Real, with the 60M model, 19,329 requests open, and a prover killed at the same moment: a successor was elected after 3 s,
had rebuilt four batches 0.9 s later, and finished the first 10.5 s after that. No request was late or failed.

## Lost boundaries

The scheduler could track who holds what and order a lost chunk run again. But then a holder that is alive and won't serve, or
is cut off from just some provers, needs rules of its own. A prover that can't fetch a chunk runs it itself, and says so. If
the result differs from the hash it was given, that is a dispute like any other.

## Neighbours

Neighbouring slices on one prover commit to their common tensor once. Dealing slices in runs is not enough, because provers
that finish early took the first waiting slice, wherever it was. Now they continue their own run, or start in the middle of the
longest. Slices proved beside a neighbour, simulated: 67% to 79% on 8 provers, and 37% to 69% on 16. With a prover for every
slice it is 5%: putting pairs together there would leave provers idle.

## A liar that always looked best

One run of the network's test passed, but took nine minutes where it takes one. Sixteen more runs didn't repeat it, so we gave its cast to the simulator:
one prover that always lies, one that mostly corrupts or stalls, and one honest. About one seed in eight then took 445 s, three quarters of that test's deadline, or never finished.

A slice that doesn't meet its neighbour is kept from that neighbour's prover, who might be the one at fault. Once the other two had failed at it, nobody suited it, and it went
to whoever looked quickest: the liar, thousands of times. It could not be blamed, since no true proof ever came to compare with. Now, when nobody suits a task, all take turns.
None of 1,500 seeds takes over a minute, and `TestOneHonestProverOfThreeGetsItsTurn` failed before. Ordering provers by who was shunned longest ago would not have done:
each lie shuns the honest neighbour afresh, so two liars could have alternated.

Then 3,000 random casts of two to six provers, one of them surely honest and the rest lying, corrupting and stalling at random, some with an election. Seven took over 150 s, and one
of those over 500. In all seven at least four provers were hostile and only one honest, and most of the time went on stalls: the allowance doubles with each copy. That is left as it is.
