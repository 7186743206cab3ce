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
	"crypto/sha256"
	"encoding/binary"
	"math"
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

// The open requests are kept with no pointers, for the garbage collector to pass over:
// under the hash of the key, with the version by its place in a list.
type entry struct {
	input, fingerprint store.Digest
	revision           int64 // of its bundle
	seconds            int64
	nanoseconds        int32
	version            int32
}

type version struct {
	name  string
	model store.Digest
}

func hash(k store.Key) store.Digest {
	text := binary.AppendUvarint(make([]byte, 0, 256), uint64(len(k.Tenant)))
	return sha256.Sum256(append(append(text, k.Tenant...), k.ID...))
}

// A Set is not safe for concurrent changes.
type Set struct {
	open     map[store.Digest]entry
	bundles  []*Bundle // by revision
	named    map[string]*Bundle
	versions []version
	places   map[version]int32
}

// New returns an empty Set.
func New() *Set {
	return &Set{open: map[store.Digest]entry{}, named: map[string]*Bundle{}, places: map[version]int32{}}
}

// Append adds a bundle that is later than all before. Of its size records, it is given
// those whose keys have not been decided so far.
func (s *Set) Append(name string, revision int64, size int, undecided []Record) {
	b := &Bundle{Name: name, Revision: revision, Size: size}
	s.bundles, s.named[name] = append(s.bundles, b), b
	for _, r := range undecided {
		h, key := &r.Header, hash(r.Header.Key)
		if _, earlier := s.open[key]; !earlier {
			s.open[key] = entry{h.InputCommitment, h.Fingerprint, revision, r.Accepted.Unix(), int32(r.Accepted.Nanosecond()), s.place(version{h.ModelName, h.Model})}
			b.Open++
		}
	}
}

func (s *Set) place(v version) int32 {
	i, known := s.places[v]
	if !known {
		i = int32(len(s.versions))
		s.versions, s.places[v] = append(s.versions, v), i
	}
	return i
}

// Decide takes out the requests that a segment decides.
func (s *Set) Decide(keys []store.Key) {
	for _, k := range keys {
		key := hash(k)
		if e, open := s.open[key]; open {
			delete(s.open, key)
			s.bundles[s.after(e.revision-1)].Open--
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
	e, open := s.open[hash(key)]
	if !open {
		return store.Status{}
	}
	v := s.versions[e.version]
	return store.Status{
		State: store.Open, Accepted: time.Unix(e.seconds, int64(e.nanoseconds)),
		Header: store.Header{Key: key, ModelName: v.name, Model: v.model, InputCommitment: e.input, Fingerprint: e.fingerprint},
	}
}

// OpenIn keeps those of a bundle's requests that are open by that very record.
func (s *Set) OpenIn(b Bundle, requests []store.Request) []store.Request {
	return slices.DeleteFunc(requests, func(r store.Request) bool {
		return s.open[hash(r.Header.Key)].revision != b.Revision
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

// Oldest returns when the oldest open request was accepted, to the second, if there is one.
func (s *Set) Oldest() (_ time.Time, ok bool) {
	oldest := int64(math.MaxInt64)
	for _, e := range s.open {
		oldest = min(oldest, e.seconds)
	}
	return time.Unix(oldest, 0), len(s.open) > 0
}

// Len counts the open requests.
func (s *Set) Len() int { return len(s.open) }
