package queue

import (
	"strconv"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestACancellationDoesNotWaitForTheLinesThatHaveStarted(t *testing.T) {
	for _, started := range []bool{false, true} {
		j := &OpenJob{Job: Job{Class: service.Bulk, Unloaded: 1, Cancelled: true}, Tier: Bulk, queue: new(Queue), loaded: budgets[forFailing].bytes / MinRequestBytes, failing: true}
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

func TestAJobThatBecomesUrgentTakesItsLoadedLinesAhead(t *testing.T) {
	table, now := NewTable(), time.Unix(1_700_000_000, 0)
	for i, name := range []string{"soon", "night", "soon"} {
		table.SetJob(Job{Key: Key{ID: name}, Class: service.Bulk, Due: now})
		table.Add(now, Request{Key: Key{ID: strconv.Itoa(i)}, Job: name, Class: service.Bulk}, 0)
	}
	q := table.Queue([32]byte{})
	closed := q.Take(Bulk, Bulk, 1)
	table.SetUrgent(func(j *OpenJob) bool { return j.Key.ID == "soon" })
	if next := q.Take(Bulk, Bulk, 1); !closed.Due.Before(never) || next.Keys[0].ID != "2" {
		t.Errorf("its batch is due at %v, and line %s is next", closed.Due, next.Keys[0].ID)
	}
}

// The lines have wide outputs, so each job's one piece counts for more than a whole budget.
func TestAnUrgentJobIsLoadedBesideThoseThatAreDueLater(t *testing.T) {
	for due, want := range map[time.Duration]int{time.Minute: 1, 2 * time.Hour: 0} {
		table, now := NewTable(), time.Unix(1_700_000_000, 0)
		q := table.Queue([32]byte{})
		q.SetPrice(0, 1<<20)
		table.SetJob(Job{Key: Key{ID: "wide"}, Class: service.Bulk, Due: now.Add(time.Hour)})
		for i := range 200 {
			table.Add(now, Request{Key: Key{ID: strconv.Itoa(i)}, Job: "wide", Class: service.Bulk}, 0)
		}
		table.SetJob(Job{Key: Key{ID: "small"}, Class: service.Bulk, Due: now.Add(due), Unloaded: 10})
		table.SetUrgent(func(*OpenJob) bool { return true })
		if feeds := table.Feeds(now, map[*Queue]int{q: 256}); len(feeds) != want {
			t.Errorf("for a job that is due in %v, the feeds are %v", due, feeds)
		}
	}
}

// Other tenants' bulk jobs start behind every line that has been loaded.
func TestAJobOfShortAndLongLinesIsLoadedOneBatchAhead(t *testing.T) {
	knownbug.Expect(t, "REC3")
	const batch = 256
	table, now := NewTable(), time.Unix(1_700_000_000, 0)
	short, mean, long := [32]byte{1}, [32]byte{2}, [32]byte{3}
	rows := map[*Queue]int{table.Queue(short): batch, table.Queue(mean): batch, table.Queue(long): batch}
	job := Job{Key: Key{ID: "night"}, Model: mean, Class: service.Bulk, Due: now.Add(time.Hour), Unloaded: 20 * batch}
	table.SetJob(job)
	for feeds := table.Feeds(now, rows); len(feeds) > 0; feeds = table.Feeds(now, rows) {
		for range feeds[0].Lines {
			job.Unloaded--
			table.Add(now, Request{Key: Key{ID: strconv.Itoa(job.Unloaded)}, Job: "night", Model: [][32]byte{short, long}[job.Unloaded%2], Class: service.Bulk}, 0)
		}
		table.Fed(now, job)
		table.SetJob(job)
	}
	if loaded := 20*batch - job.Unloaded; loaded > len(rows)*batch {
		t.Errorf("%d lines are loaded", loaded)
	}
}

func TestBulkLinesBorrowWhatALargeFleetNeedsAndLoneRequestsLeave(t *testing.T) {
	for _, c := range []struct{ cores, loneMiB, wantMiB int }{{32, 0, 160}, {128, 0, 312}, {1000, 0, 480}, {1000, 100, 380}, {1000, 400, 160}} {
		table, now := NewTable(), time.Unix(1_700_000_000, 0)
		q := table.Queue([32]byte{})
		q.SetPrice(0, 1<<20)
		for i := range c.loneMiB {
			table.Add(now, Request{Key: Key{ID: strconv.Itoa(i)}, Class: service.Standard}, 0)
		}
		table.SetJob(Job{Key: Key{ID: "night"}, Class: service.Bulk, Due: now.Add(time.Hour), Unloaded: 10_000})
		table.LendToBulk(c.cores)
		if feeds := table.Feeds(now, map[*Queue]int{q: 10_000}); len(feeds) != 1 || feeds[0].Lines != c.wantMiB+1 {
			t.Errorf("%+v: the feeds of lines of 1 MiB are %v", c, feeds)
		}
	}
}
