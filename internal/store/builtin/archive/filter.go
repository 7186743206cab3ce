package archive

import (
	"hash/maphash"
	"sync/atomic"
)

// A filter is a Bloom filter in front of the index. A key's five bits lie in one word, so most new keys are ruled
// out by one memory access, however large the index is. At 32 MiB it passes about one new key in 1,000 with ten
// million entered, and one in ten with fifty.
type filter struct {
	seed  maphash.Seed // so that nobody can choose keys that fill it faster
	words [1 << 22]atomic.Uint64
	// complete says that every key of the index has been entered. Until then all pass.
	complete atomic.Bool
}

func (f *filter) slot(key []byte) (word *atomic.Uint64, bits uint64) {
	h := maphash.Bytes(f.seed, key)
	for range 5 {
		bits, h = bits|1<<(h%64), h/64
	}
	return &f.words[h%uint64(len(f.words))], bits
}

func (f *filter) enter(key []byte) {
	word, bits := f.slot(key)
	word.Or(bits)
}

func (f *filter) passes(key []byte) bool {
	word, bits := f.slot(key)
	return !f.complete.Load() || word.Load()&bits == bits
}
