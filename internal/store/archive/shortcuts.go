package archive

import (
	"hash/crc32"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
)

// Shortcuts lead from a key straight to its outcome in a segment's file, where the index
// would search a table on each of its levels. They take 96 MiB, and hold nearly all of the latest
// ten million outcomes, and fewer and fewer of the next six.
//
// They only ever save time. A key that they don't lead to is looked up in the index. One that
// they do is believed only if the bytes on disk are of that very key, and have the checksum
// that they had when their segment matched its hash. So a shortcut may be stale, or half written.
type shortcuts struct {
	files *openFiles
	seed  maphash.Seed // so that nobody can choose keys that crowd out another's

	buckets []bucket
	blocks  []block // a ring

	mu        sync.Mutex // for entering
	low, high int        // the blocks entered, counted from the first in both directions
	oldest    uint64     // the segments from this one on have been entered
}

const (
	placeBits = 24
	blockRows = 8
)

// A bucket is one line of the processor's cache, newest first. A slot is zero, or
// eight bits of a key's hash and then its outcome's place: blockRows × block + row.
type bucket [16]atomic.Uint32

// A block is up to blockRows outcomes that lie together.
type block struct{ segment, offset, length, checksum atomic.Uint32 }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// newShortcuts makes room for a power of two of outcomes, up to 1<<placeBits.
func newShortcuts(dir folder, room int, next uint64) *shortcuts {
	return &shortcuts{
		files: newOpenFiles(dir), seed: maphash.MakeSeed(), oldest: next,
		buckets: make([]bucket, room/len(bucket{})), blocks: make([]block, room/blockRows),
	}
}

func (s *shortcuts) bucket(encodedKey []byte) (_ *bucket, tag uint32) {
	h := maphash.Bytes(s.seed, encodedKey)
	return &s.buckets[h%uint64(len(s.buckets))], max(1, uint32(h>>56))
}

// enter adds a committed segment that has just matched its hash. The newest pushes out the oldest.
func (s *shortcuts) enter(number uint64, segment []byte) {
	count, outcomes := outcomesOf(segment)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fill(s.high, number, len(segment), outcomes, func(b *bucket, slot uint32) {
		for i := 0; i < len(b) && slot != 0; i++ {
			slot = b[i].Swap(slot)
		}
	})
	s.high += (count + blockRows - 1) / blockRows
}

// enterOlder is enter for the segments that were there at the start, from the last to the
// first. They get only the room that is free.
func (s *shortcuts) enterOlder(number uint64, segment []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if number >= s.oldest {
		return
	}
	count, outcomes := outcomesOf(segment)
	if s.low -= (count + blockRows - 1) / blockRows; s.high-s.low > len(s.blocks) {
		s.oldest = 0
		return
	}
	s.oldest = number
	s.fill(s.low, number, len(segment), outcomes, func(b *bucket, slot uint32) {
		for i := range b {
			if b[i].Load() == 0 {
				b[i].Store(slot)
				return
			}
		}
	})
}

// fill describes the outcomes that end a segment of that size, in the blocks from first on.
func (s *shortcuts) fill(first int, number uint64, size int, outcomes cutter, put func(b *bucket, slot uint32)) {
	for next := first; len(outcomes.rest) > 0 && !outcomes.failed; next++ {
		i, start := next&(len(s.blocks)-1), outcomes.rest
		for row := 0; row < blockRows && len(outcomes.rest) > 0; row++ {
			b, tag := s.bucket(outcomes.outcome().key)
			put(b, tag<<placeBits|uint32(i*blockRows+row))
		}
		b, data := &s.blocks[i], outcomes.since(start)
		b.segment.Store(uint32(number))
		b.offset.Store(uint32(size - len(start)))
		b.length.Store(uint32(len(data)))
		b.checksum.Store(crc32.Checksum(data, castagnoli))
	}
}

// follow returns a key's outcome, or else Absent, which here means nothing.
func (s *shortcuts) follow(key store.Key) store.Status {
	b, tag := s.bucket(cluster.Marshal(key))
	for i := range b {
		if slot := b[i].Load(); slot>>placeBits == tag {
			if e, ok := s.read(int(slot % (1 << placeBits))); ok && e.Outcome.Header.Key == key {
				return e.status()
			}
		}
	}
	return store.Status{}
}

// read leaves it to the next scrub to note any damage.
func (s *shortcuts) read(place int) (_ entry, ok bool) {
	b := &s.blocks[place/blockRows]
	number, data := uint64(b.segment.Load()), make([]byte, b.length.Load())
	if s.files.readAt(number, data, int64(b.offset.Load())) != nil || crc32.Checksum(data, castagnoli) != b.checksum.Load() {
		return entry{}, false
	}
	c := cutter{rest: data}
	for range place % blockRows {
		c.outcome()
	}
	if o := c.outcome(); !c.failed {
		return entry{Segment: number, Outcome: o.parse()}, true
	}
	return entry{}, false
}
