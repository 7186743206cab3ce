package migrate

import (
	"context"
	"time"
)

// filingTime bounds what filing adds to the stop. The scheduler files whatever is left, while the cluster serves.
const filingTime = 20 * time.Second

// fileEndedJobs moves the records that the earlier releases kept in the ledger into the log. Each segment's move is one atomic step.
func fileEndedJobs(ctx context.Context, m *migration) error {
	total := 0
	for began := time.Now(); time.Since(began) < filingTime; {
		filed, err := patiently(ctx, func(ctx context.Context) (int, error) { return m.vault.FileJobs(ctx, 1) })
		if err != nil {
			return err
		}
		if total += filed; filed == 0 {
			return nil
		}
	}
	m.note("The records of %d ended jobs have moved into the log. The scheduler will move the rest.", total)
	return nil
}
