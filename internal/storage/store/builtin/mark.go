package builtin

import (
	"encoding/base64"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// MarkHeader carries a store.Mark. In a gateway's call it is a state that the gateway has seen. In the answer it is
// the store's own, and is there only if the store has made sure that this follows the gateway's.
const MarkHeader = "Sliceproof-Mark"

// FormatMark is a mark as the value of MarkHeader.
func FormatMark(m store.Mark) string { return base64.RawStdEncoding.EncodeToString(codec.Marshal(m)) }

// ParseMark is the inverse of FormatMark. It fails on an empty value.
func ParseMark(value string) (m store.Mark, _ error) {
	data, err := base64.RawStdEncoding.DecodeString(value)
	if err != nil {
		return m, err
	}
	return m, codec.Unmarshal(data, &m)
}

// show has the calls from now on carry the later of the given mark and the fence's own.
func (f *fence) show(seen store.Mark) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.carry(seen.Later(f.seen))
}

// see comes before the caller gets the answer, so that a node which is killed just after it has acted on that still knows the mark.
func (f *fence) see(reached store.Mark) {
	f.mu.Lock()
	f.carry(f.seen.Later(reached))
	seen, note := f.seen, f.note
	f.mu.Unlock()
	if note != nil {
		note.Write(seen)
	}
}

// carry needs f.mu.
func (f *fence) carry(mark store.Mark) {
	if mark != f.seen || f.shown == "" {
		f.seen, f.shown = mark, FormatMark(mark)
	}
}

func (f *fence) mark() store.Mark {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.seen
}
