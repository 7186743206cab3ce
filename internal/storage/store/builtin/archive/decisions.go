package archive

// This file is what a state needs of an archive that is ahead of it, after a go-on.

import (
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
)

// Decided is what a segment did to the state.
type Decided struct {
	store.Heading
	Keys  []store.Key
	Filed []store.JobStatus
	// Expired says that the segment names no request and no job.
	Expired bool
	Work
	// Bytes is the segment's length, or zero if only its stub was read.
	Bytes int
}

// Count is that of the requests and the lines that the segment names.
func (d Decided) Count() int {
	count := len(d.Keys)
	for _, job := range d.Lines {
		for _, span := range job.Spans {
			count += span.Count
		}
	}
	return count
}

// Work is the part of a Decided that the index does without.
type Work struct {
	Lines []store.Decision `cbor:",omitempty"`
	// Versions are those of the results, and Kinds those of the outcomes. Only an expired segment has Kinds, and it has no Versions.
	Versions []Version        `cbor:",omitempty"`
	Kinds    []store.WorkKind `cbor:",omitempty"`
}

// A Version is a model under one of its names.
type Version struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Model store.Digest
}

func workOf(s *store.Segment) Work {
	w := Work{Lines: store.Decisions(s.Outcomes)}
	for _, o := range s.Outcomes {
		version := Version{Name: o.Header.ModelName, Model: o.Header.Model}
		if s.Expired() && !slices.Contains(w.Kinds, o.Kind()) {
			w.Kinds = append(w.Kinds, o.Kind())
		} else if !s.Expired() && o.Failure == "" && !slices.Contains(w.Versions, version) {
			w.Versions = append(w.Versions, version)
		}
	}
	return w
}

// Decided is for a committed segment. It needs the cold bucket only if release 0.2.0 made the stub. A lost segment has no Work.
func (a *Archive) Decided(ctx context.Context, number uint64) (Decided, error) {
	k, err := a.committed(a.dir.walk(), number)
	if k.stub != nil && (k.stub.Work != nil || k.stub.Lost) {
		e, err := k.entries()
		d := Decided{Heading: k.Heading, Keys: e.Keys, Filed: e.Filed, Expired: e.Expired}
		if err != nil || k.stub.Work == nil {
			return d, err
		}
		return d, codec.Unmarshal(k.stub.Work, &d.Work)
	}
	if k.stub != nil {
		k.data, err = a.readCold(ctx, k.stub)
	}
	if err != nil {
		return Decided{}, err
	}
	s, err := store.ParseSegment(k.data)
	if err != nil {
		return Decided{}, err
	}
	return decidedBy(k.Heading, s, len(k.data)), nil
}

func decidedBy(h store.Heading, s *store.Segment, bytes int) Decided {
	return Decided{h, store.Keys(s.Outcomes), s.Filed, s.Expired(), workOf(s), bytes}
}

const survivorsFile = "survivors"

// SaveSurvivors replaces the archive's copy.
func (a *Archive) SaveSurvivors(s store.Survivors) error {
	if s.IsEmpty() {
		return a.dir.remove(survivorsFile)
	}
	return checksummed.Save(a.dir.join(survivorsFile), s)
}

// Survivors returns the copy that was last saved, if it is sound.
func (a *Archive) Survivors() (s store.Survivors) {
	if checksummed.Load(a.dir.join(survivorsFile), &s) != nil {
		return store.Survivors{}
	}
	return s
}
