package queue

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/service"
)

func TestACancellationDoesNotWaitForTheLinesThatHaveStarted(t *testing.T) {
	for _, started := range []bool{false, true} {
		j := &OpenJob{Job: Job{Class: service.Bulk, Unloaded: 1, Cancelled: true}, Lane: Bulk, queue: new(Queue), loaded: budgets[forFailing].bytes / MinRequestBytes, failing: true}
		for range j.loaded {
			if j.lines = append(j.lines, new(request)); started {
				j.lines[len(j.lines)-1].group = new(Group)
			}
		}
		table := Table{jobs: jobs{list: []*OpenJob{j}}}
		if feeds := table.Feeds(time.Time{}, nil); (len(feeds) == 1) != started {
			t.Errorf("with its loaded lines started (%t), the feeds are %v", started, feeds)
		}
	}
}
