package archive

// The scrub reads the archive in turns of a fixed size, so that a start waits for the same time however long the history is.

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
)

// One turn reads scrubBytes of segments, and a small share of that of each of the stubs and the index, which no
// cold tier bounds. Tests lower it.
var scrubBytes int64 = 1 << 30

const scrubShare = 64

// A scrubCursor is where the next turn goes on.
type scrubCursor struct {
	segment uint64 // 0 begins a lap
	table   string
	// hundreds have yet to be listed in the bucket, and listAgain asks for another lap of that.
	hundreds  uint64
	listAgain atomic.Bool
	// unlisted says that the last turn left some for lack of time, and not of an answer.
	unlisted atomic.Bool
	// These say that a lap has ended since the archive was opened.
	allSegments, allTables atomic.Bool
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
		size := a.scrubSegment(w, at.segment, &a.oldHeadings)
		read, left = read+size, left-size
	}
	if at.segment == 0 {
		a.oldHeadings.forget()
		at.allSegments.Store(true)
	}
	a.scrubIndex(ctx, at)
	at.unlisted.Store(a.scrubPacks(ctx, at))
	return read
}

// Checked reports whether the scrub has read all of the archive since that was opened, and sought every pack if the bucket answers.
func (a *Archive) Checked() bool {
	return a.scrubbed.allSegments.Load() && a.scrubbed.allTables.Load() && !a.scrubbed.unlisted.Load()
}

// scrubSegment returns how many bytes the segment counts as. headings may be nil.
func (a *Archive) scrubSegment(w *walk, number uint64, headings *headingCopier) int64 {
	k, _ := a.committed(w, number)
	if headings != nil {
		headings.copy(a.dir, k, k.entries)
	}
	if a.noteForm(k); k.stub != nil {
		return scrubShare * int64(k.stub.size())
	}
	return int64(len(k.data))
}

// A SpotCheck reads about spotBytes of the segments, and as much of the other files. Each counts as spotFile at least.
const spotBytes, spotFile = 16 << 20, 64 << 10

// SpotCheck reads all of a small archive now, or a part of a large one from a random place on, and records any damage.
// The scrub may not come by for minutes.
func (a *Archive) SpotCheck(ctx context.Context) {
	readSome := func(count uint64, read func(i uint64) int64) {
		for i, first, left := uint64(0), rand.N(count+1), int64(spotBytes); i < count && left > 0 && ctx.Err() == nil; i++ {
			left -= max(spotFile, read((first+i)%count))
		}
	}
	a.withIndex(func(x *index) error {
		err := x.db.CheckPresent()
		if err != nil {
			a.log.Warn("the archive's index is damaged", "error", err)
			x.broken.Store(true)
		}
		return err
	})
	head, _ := a.Head()
	w, loose := a.dir.walk(), append(a.dir.blobs(), a.knownPieces()...)
	readSome(head.Number, func(i uint64) int64 { return a.scrubSegment(w, i+1, nil) })
	readSome(uint64(len(loose)), func(i uint64) int64 {
		data, _ := a.Blob(loose[i])
		return int64(len(data))
	})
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
	left := scrubBytes / scrubShare
	for i, table := range slices.Concat(tables[next:], tables[:next]) {
		if next+i == len(tables) {
			at.allTables.Store(true)
		}
		if left <= 0 || ctx.Err() != nil {
			return
		}
		size, err := x.db.CheckTable(table)
		if at.table, left = table, left-size; err != nil && slices.Contains(live(), table) { // or a compaction has deleted it
			a.log.Warn("the archive's index is damaged", "error", err)
			x.broken.Store(true)
		}
	}
	at.allTables.Store(true)
}
