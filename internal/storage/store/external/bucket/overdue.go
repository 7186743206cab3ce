package bucket

import "time"

// An Attempt is one try at a transfer. The zero Attempt is none.
type Attempt struct {
	Transfer
	Began int64 // in Unix milliseconds, which tells it from the next of the same size
}

func (b *Bucket) begin(t Transfer, now time.Time) (end func()) {
	attempt := &Attempt{t, now.UnixMilli()}
	b.writes.Store(attempt, now)
	return func() { b.writes.Delete(attempt) }
}

// Overdue returns the oldest write that is under way, if it has taken much longer than the last one did. It may only be slow:
// this process can't tell that from one that hangs, but another can, by making a like write meanwhile.
func (b *Bucket) Overdue() (oldest Attempt) {
	longest := max(stuckAfter, 2*b.WriteTime())
	for attempt, began := range b.writes.Range {
		if age := time.Since(began.(time.Time)); age >= longest {
			oldest, longest = *attempt.(*Attempt), age
		}
	}
	return oldest
}
