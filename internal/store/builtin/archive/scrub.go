package archive

// The scrub reads the archive in turns of a fixed size, so that a start waits for the same time however long the history is.

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
)

// One turn reads scrubBytes of segments, and a small share of that of each of the stubs and the index, which no
// cold tier bounds. Tests lower it.
var scrubBytes int64 = 1 << 30

const scrubShare = 64

// A scrubCursor is where the next turn goes on.
type scrubCursor struct {
	begun   bool
	segment uint64 // 0 begins a lap
	table   string
}

// Scrub takes one turn, so that any damage that it meets is recorded, and returns the bytes that it has read. A lap
// begins with the models, the pieces and the newest segments. Only one goroutine may call it.
func (a *Archive) Scrub(ctx context.Context) (read int64) {
	head, _ := a.Head()
	at := &a.scrubbed
	if at.segment == 0 || at.segment > head.Number {
		at.segment, read = head.Number, a.scrubLoose(ctx)
	}
	for w, left := a.dir.walk(), scrubBytes; at.segment > 0 && left > 0 && ctx.Err() == nil; at.segment-- {
		k, _ := a.committed(w, at.segment)
		a.noteForm(k)
		size := int64(len(k.data))
		if k.stub != nil {
			size = scrubShare * int64(k.stub.size())
		}
		read, left = read+size, left-size
	}
	if !at.begun && at.segment > 0 { // or a store that often restarts would never come to the oldest
		at.segment = 1 + rand.N(at.segment)
	}
	a.scrubIndex(ctx, at)
	at.begun = true
	return read
}

// scrubLoose reads all the files that are not part of the log.
func (a *Archive) scrubLoose(ctx context.Context) (read int64) {
	for _, hash := range append(a.dir.blobs(), a.knownPieces()...) {
		if ctx.Err() == nil {
			data, _ := a.Blob(hash)
			read += int64(len(data))
		}
	}
	// If one of these turns out to be committed, it is fetched like any segment that is missing.
	for _, path := range a.dir.damagedStaged() {
		a.log.Warn("setting aside a staged segment that is damaged", "file", path, "error", os.Rename(path, path+damagedSuffix))
	}
	return read
}

func (a *Archive) scrubIndex(ctx context.Context, at *scrubCursor) {
	a.mu.RLock()
	x := a.index
	a.mu.RUnlock()
	live := func() (tables []string) {
		a.mu.RLock()
		defer a.mu.RUnlock()
		if x != nil && x == a.index { // and so is not closed
			tables, _ = x.db.Tables()
		}
		return tables
	}
	tables := slices.Sorted(slices.Values(live()))
	next, _ := slices.BinarySearch(tables, at.table+"\x00")
	if !at.begun {
		next = rand.N(len(tables) + 1)
	}
	left := scrubBytes / scrubShare
	for _, table := range slices.Concat(tables[next:], tables[:next]) {
		if left <= 0 || ctx.Err() != nil {
			return
		}
		size, err := x.db.CheckTable(table)
		if at.table, left = table, left-size; err != nil && slices.Contains(live(), table) { // or a compaction has deleted it
			a.log.Warn("the archive's index is damaged", "error", err)
			x.broken.Store(true)
		}
	}
}
