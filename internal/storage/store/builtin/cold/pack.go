package cold

// A pack is its format, a table and some consecutive segments. The table has the offset of each, and of the end,
// in 4 bytes. So one segment can be read by itself, and a pack can be thinned without telling anyone who points to it.

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const (
	packFormat = 1
	offsetSize = 4
	// Hundred is how many segments share all but the last two digits of their numbers. A pack lies within one hundred.
	Hundred = 100
	// PackBytes bounds a pack of more than one segment.
	PackBytes = 32 << 20
	// PackFolder begins the name of every pack.
	PackFolder = "packs/"
)

// A Pack names one. The last segment's hash covers all the others, so no two histories give one name different segments.
type Pack struct {
	_     struct{} `cbor:",toarray"`
	First uint64
	Last  store.Head
}

// String is the name of the pack's object.
func (p Pack) String() string {
	return fmt.Sprintf(PackFolder+"%012d-%012d-%x", p.First, p.Last.Number, p.Last.Hash)
}

// prefix begins the names of all the packs in a segment's hundred.
func prefix(number uint64) string { return fmt.Sprintf(PackFolder+"%010d", number/Hundred) }

func parseName(name string) (p Pack, ok bool) {
	var hash []byte
	fmt.Sscanf(name, PackFolder+"%d-%d-%x", &p.First, &p.Last.Number, &hash)
	copy(p.Last.Hash[:], hash)
	return p, p.String() == name
}

// slot is where the table has a segment's offset.
func (p Pack) slot(number uint64) int { return 1 + offsetSize*int(number-p.First) }

// extent reads a segment's offset, and the next.
func extent(slot []byte) (begin, end int, ok bool) {
	if len(slot) < 2*offsetSize {
		return 0, 0, false
	}
	begin, end = int(binary.BigEndian.Uint32(slot)), int(binary.BigEndian.Uint32(slot[offsetSize:]))
	return begin, end, begin < end && end-begin <= store.MaxSegment
}

// Encode returns the pack's object.
func (p Pack) Encode(segments [][]byte) []byte {
	offset := p.slot(p.Last.Number + 2)
	table := binary.BigEndian.AppendUint32([]byte{packFormat}, uint32(offset))
	for _, s := range segments {
		offset += len(s)
		table = binary.BigEndian.AppendUint32(table, uint32(offset))
	}
	return slices.Concat(slices.Concat([][]byte{table}, segments)...)
}

// decode returns nil unless the object has exactly the chain that the pack's name stands for.
func (p Pack) decode(object []byte) (segments [][]byte) {
	if len(object) < p.slot(p.Last.Number+2) || object[0] != packFormat {
		return nil
	}
	for want := p.Last; want.Number >= p.First; want.Number-- {
		begin, end, ok := extent(object[p.slot(want.Number):])
		if !ok || end > len(object) || store.SegmentHash(object[begin:end]) != want.Hash {
			return nil
		}
		segments = append(segments, object[begin:end:end])
		want.Hash, _ = store.ParseParent(object[begin:end]) // it has a segment's hash
	}
	slices.Reverse(segments)
	return segments
}
