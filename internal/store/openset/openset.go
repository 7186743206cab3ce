// Package openset works out which requests are open, from the bundles that were
// appended to etcd and the segments that were committed.
//
// Bundles are appended blindly, so several may carry one key. The rule is that a
// request is its outcome if it has one, and otherwise its earliest record. The package
// promises that a bundle is Spent only when deleting it changes that answer for no key.
// It does no I/O, and imports only package store.
package openset

import (
	"cmp"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
)

// A Record is a store.Request without its input.
type Record struct {
	Header   store.Header
	Accepted time.Time
}

// A Bundle is the requests that one transaction recorded.
type Bundle struct {
	Name     string
	Revision int64 // at which it was appended: no two have the same
	// Size counts its records in etcd, and Open those that are an open request.
	Size, Open int
}

// Spent reports whether the bundle can be deleted. Each of its records is then of
// a decided request, or behind an earlier one that stays until that is decided.
func (b Bundle) Spent() bool { return b.Open == 0 }

type entry struct {
	Record
	bundle *Bundle
}

// A Set is not safe for concurrent changes. The zero Set is not usable.
type Set struct {
	open    map[store.Key]*entry
	bundles []*Bundle // by revision
	named   map[string]*Bundle
}

// New returns an empty Set.
func New() *Set { return &Set{open: map[store.Key]*entry{}, named: map[string]*Bundle{}} }

// Append adds a bundle that is later than all before. Of its size records, it is given
// those whose keys have not been decided so far.
func (s *Set) Append(name string, revision int64, size int, undecided []Record) {
	b := &Bundle{Name: name, Revision: revision, Size: size}
	s.bundles, s.named[name] = append(s.bundles, b), b
	for _, r := range undecided {
		if s.open[r.Header.Key] == nil {
			s.open[r.Header.Key] = &entry{r, b}
			b.Open++
		}
	}
}

// Decide takes out the requests that a segment decides.
func (s *Set) Decide(keys []store.Key) {
	for _, key := range keys {
		if e := s.open[key]; e != nil {
			delete(s.open, key)
			e.bundle.Open--
		}
	}
}

// Shrink notes that a bundle has been cut down to size records, the open ones among
// them. With none left it is forgotten.
func (s *Set) Shrink(name string, size int) {
	b := s.named[name]
	if b == nil {
		return
	}
	if b.Size = size; size == 0 {
		i := s.after(b.Revision - 1)
		s.bundles = slices.Delete(s.bundles, i, i+1)
		delete(s.named, name)
	}
}

func (s *Set) after(revision int64) int {
	i, _ := slices.BinarySearchFunc(s.bundles, revision+1, func(b *Bundle, r int64) int { return cmp.Compare(b.Revision, r) })
	return i
}

// Status says that a request is Open, or else Absent, which it is unless it has an outcome.
func (s *Set) Status(key store.Key) store.Status {
	if e := s.open[key]; e != nil {
		return store.Status{State: store.Open, Header: e.Header, Accepted: e.Accepted}
	}
	return store.Status{}
}

// OpenIn keeps those of a bundle's requests that are open by that very record.
func (s *Set) OpenIn(b Bundle, requests []store.Request) []store.Request {
	return slices.DeleteFunc(requests, func(r store.Request) bool {
		e := s.open[r.Header.Key]
		return e == nil || e.bundle.Revision != b.Revision
	})
}

// After lists the bundles that were appended after a revision, oldest first.
func (s *Set) After(revision int64) []Bundle {
	later := s.bundles[s.after(revision):]
	bundles := make([]Bundle, len(later))
	for i, b := range later {
		bundles[i] = *b
	}
	return bundles
}

// Len counts the open requests.
func (s *Set) Len() int { return len(s.open) }
