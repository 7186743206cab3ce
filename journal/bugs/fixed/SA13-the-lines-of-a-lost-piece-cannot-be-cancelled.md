# SA13. The lines of a lost piece can't be cancelled

We found this by reading the scheduler. If every copy of a job's piece is lost, its lines stay pending after a cancellation, and the tenant's erasure waits for them.

**Cause.** A failure names its line's ID and input commitment, and only the piece has those.

| Way out | Why not |
|---|---|
| Fail the lines by their numbers alone | The job's acceptance has one hash of all its IDs and commitments. An audit could never match it, and would accuse an honest cluster |
| Have the scheduler mark the job as lost | Nothing tells it a lost piece from one whose stores are away. It would give up accepted work during an outage |
| Keep the IDs in the ledger too | That is the cost which [jobs](../../jobs.md) exist to avoid |

So giving the job up is left to an operator, as other losses are. Meanwhile it [takes no room](SA11-a-job-that-could-not-be-read-kept-its-room.md), and [its other lines end](SA12-a-lost-piece-held-up-the-rest-of-its-job.md).

The built-in stores used to refuse that operator's go-on, since they had a quorum. They now take it if no store has a piece, and `status` names the command.

**Test.** `TestGoingOnEndsAJobThatWaitsForALostPiece`. `TestACancelledJobEndsThoughAPieceIsLost` is expected to fail.

**Fixed in 0.3.0**, by [one record of a loss](../../one-record-of-a-loss.md). `store give-up` ends such a job with a notice in the log, and begins no incarnation. The tests are `TestGivingUpEndsAJobThatWaitsForALostPiece` and `TestACancelledJobEndsThoughAPieceIsLost`.
