package state

// Suppose that ten thousand jobs are open, and that one changes. The scheduler should be told of that one, and no store should read the
// others to find it. So a machine remembers which jobs its latest commands have changed. That is only memory, and no part of the state.

import (
	"cmp"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A machine remembers at least so many changes.
const rememberedChanges = 1 << 15

// A jobChange is one of a job that was open before it, or after it.
type jobChange struct {
	// revision is Meta.Jobs after the change.
	revision uint64
	key      store.Key
	number   uint64
}

// jobChanges has all the changes after the revision since, in order.
type jobChanges struct {
	mu      sync.Mutex
	since   uint64
	changes []jobChange
}

// add must come before any view can see the changes.
func (c *jobChanges) add(changes []jobChange) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if old := len(c.changes) - rememberedChanges; old > rememberedChanges {
		c.since, c.changes = c.changes[old-1].revision, slices.Clone(c.changes[old:])
	}
	c.changes = append(c.changes, changes...)
}

// between returns the changes after one revision and up to another, unless some have been forgotten.
func (c *jobChanges) between(after, last uint64) (_ []jobChange, remembered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	end := func(revision uint64) int {
		i, _ := slices.BinarySearchFunc(c.changes, revision+1, func(c jobChange, next uint64) int { return cmp.Compare(c.revision, next) })
		return i
	}
	return c.changes[end(after):end(last)], after >= c.since
}

// JobNews returns what a view of this machine has changed since Meta.Jobs had some value, which must not be beyond the view's.
// It returns nil if the machine does not remember so far back.
func (m *Machine) JobNews(v *View, since uint64) (*store.JobNews, error) {
	changes, remembered := m.jobs.between(since, v.Meta.Jobs)
	if !remembered {
		return nil, nil
	}
	news, seen := new(store.JobNews), map[jobChange]bool{}
	for _, c := range changes {
		if c.revision = 0; seen[c] {
			continue
		}
		seen[c] = true
		var j store.JobStatus
		if _, err := v.decode(jobTable.of(c.key), &j); err != nil {
			return nil, err
		}
		if j.Open() && j.Number == c.number {
			news.Changed = append(news.Changed, j)
		} else {
			news.Ended = append(news.Ended, c.number)
		}
	}
	return news, nil
}
