package migrate

import "context"

// fileEndedJobs moves the records that the earlier releases kept in the ledger into the log. Each segment's move is one atomic step.
//
// The bucket has no other record of a job that ended under release 0.2.0, so one that was left in the database would be lost with it.
func fileEndedJobs(ctx context.Context, m *migration) error {
	return untilNone(ctx, func(ctx context.Context) (int, error) { return m.vault.FileJobs(ctx, 1) })
}

// untilNone repeats some work, which returns how much it found to do.
func untilNone(ctx context.Context, work func(context.Context) (int, error)) error {
	for {
		if found, err := patiently(ctx, work); err != nil || found == 0 {
			return err
		}
	}
}
