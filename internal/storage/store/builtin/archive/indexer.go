package archive

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// An Indexer makes an index of stubs alone, for a locked backup. A store can use its files as they are.
type Indexer struct {
	index    *index
	progress progress
}

// OpenIndexer opens or creates the index in a folder.
func OpenIndexer(dir string) (*Indexer, error) {
	x, m, err := openIndex(dir, false, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	return &Indexer{x, m}, nil
}

// Head is the last segment that has been entered.
func (x *Indexer) Head() store.Head { return x.progress.Head }

// Enter passes over the segments that the index has.
func (x *Indexer) Enter(stubs []Stub) error {
	for i, s := range stubs {
		if s.Number <= x.Head().Number {
			continue
		} else if s.Parent != x.Head().Hash {
			return fmt.Errorf("segment %d does not follow the index", s.Number)
		}
		e, err := kept{stub: &stubs[i]}.entries()
		if err != nil {
			return err
		}
		x.progress = progress{s.Head(), x.progress.Outcomes + uint64(len(e.Keys))}
		if err := x.index.add(s.Heading, e, x.progress); err != nil {
			return err
		}
	}
	return nil
}

// Forget deletes the entries of those of some segments that a disposal lets expire. They must have been entered.
func (x *Indexer) Forget(stubs []Stub, d store.Disposal) error {
	for i, s := range stubs {
		if !d.Expires(s.SegmentHeader) {
			continue
		}
		e, err := kept{stub: &stubs[i]}.entries()
		if err == nil {
			err = x.index.forget(expiry{s.Heading, e})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close leaves all that was entered in the folder's files.
func (x *Indexer) Close() error {
	return errors.Join(cmp.Or(x.index.db.Flush(), x.index.db.Err()), x.index.db.Close())
}
