package archive

// This file is what stores give each other. A cold segment passes between them as its stub, so none of it needs the bucket.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Held is an item's Data or, for a cold segment, a chain of Stubs in one hundred that includes its own.
type Held struct {
	Data  []byte
	Stubs []Stub `cbor:",omitempty"`
}

// Is reports whether h is what Get gives for an item.
func (h Held) Is(item Item) bool {
	if len(h.Stubs) > 0 {
		return h.Stubs[len(h.Stubs)-1].Head() == item
	}
	return store.BlobOf(item.Number, h.Data) == item
}

// Size is about its bytes.
func (h Held) Size() int64 {
	size := len(h.Data)
	for i := range h.Stubs {
		size += h.Stubs[i].size()
	}
	return int64(size)
}

// Heading returns that of the segment for which Get gave h.
func (h Held) Heading() store.Heading {
	if len(h.Stubs) > 0 {
		return h.Stubs[len(h.Stubs)-1].Heading
	}
	heading, _ := store.ParseHeading(h.Data)
	return heading
}

// TooThin reports whether a segment, or any of its stubs, lacks something that a disposal leaves.
func (h Held) TooThin(d store.Disposal) bool {
	return !d.Covers(store.Deleted(h.Data)) ||
		slices.ContainsFunc(h.Stubs, func(s Stub) bool { return !d.Covers(kept{Heading: s.Heading, stub: &s}.deleted()) })
}

// Parent returns that of the segment for which Get gave h.
func (h Held) Parent(of store.Head) (parent store.Head, err error) {
	if parent.Number = of.Number - 1; len(h.Stubs) > 0 {
		parent.Hash = h.Stubs[len(h.Stubs)-1].Parent
	} else {
		parent.Hash, err = store.ParseParent(h.Data)
	}
	return parent, err
}

// Get returns a blob, or a segment whether it is committed or only staged. A segment's stub comes last, since
// its hash vouches only for those before it. If a file that may be the item can't be read, the error is not ErrMissing.
func (a *Archive) Get(item Item) (Held, error) {
	if item.Number == 0 {
		data, err := a.Blob(item.Hash)
		return Held{Data: data}, err
	}
	// Try the staged path first. A concurrent Promote moves the file from there, so the other order could miss it.
	data, unstaged := readExactly(a.dir.staged(item), item)
	if unstaged == nil {
		return Held{Data: data}, nil
	}
	w := a.dir.walk()
	switch k, err := w.readExactly(item); {
	case err != nil:
		return Held{}, whyMissing(unstaged, err)
	case k.stub != nil:
		return Held{Stubs: w.chainTo(item.Number)}, nil
	default:
		return Held{Data: k.data}, nil
	}
}

// Blob is Get for a model's blob or a job's piece.
func (a *Archive) Blob(hash store.Digest) ([]byte, error) {
	item := Item{Hash: hash}
	data, noBlob := readExactly(a.dir.blob(hash), item)
	if noBlob == nil {
		a.forgetDamage(item)
		return data, nil
	}
	if !errors.Is(noBlob, fs.ErrNotExist) {
		a.recordDamage(item, noBlob)
	}
	data, noPiece := readExactly(a.dir.piece(hash), item)
	if a.notePiece(hash, noPiece); noPiece != nil {
		return nil, whyMissing(noBlob, noPiece)
	}
	return data, nil
}

func whyMissing(failures ...error) error {
	if i := slices.IndexFunc(failures, unreadable); i >= 0 {
		return fmt.Errorf("%v: mend it, or move it aside to give it up", failures[i])
	}
	return ErrMissing
}

// Committed is Get for the committed segment of a number. With a stub come the later ones of its hundred too.
func (a *Archive) Committed(number uint64) (Held, error) {
	w := a.dir.walk()
	k, err := a.committed(w, number)
	if k.stub == nil {
		return Held{Data: k.data}, err
	}
	for i, _ := findStub(w.stubs, number+1); i < len(w.stubs); i++ {
		if next, _ := a.Find(number + 1); next == w.stubs[i].Head() {
			number++
		}
	}
	return Held{Stubs: w.chainTo(number)}, nil
}

// PutStubs is Put for some stubs of a Held. It passes over a segment whose own file is sound, since only Move deletes one.
func (a *Archive) PutStubs(stubs []Stub) error {
	defer a.beginFiling()()
	w := a.dir.walk()
	stubs = slices.DeleteFunc(slices.Clone(stubs), func(s Stub) bool {
		own, unindexed := a.Find(s.Number)
		_, err := w.readExactly(s.Head())
		if err == nil {
			a.forgetDamage(s.Head())
		}
		return err == nil || unindexed == nil && own != s.Head() // and then the caller finds that the two have diverged
	})
	if len(stubs) == 0 {
		return nil
	}
	old, _ := a.dir.stubs(stubs[0].Number) // whatever is lost with them is fetched in its turn
	if err := a.dir.saveStubs(old, stubs); err != nil {
		return err
	}
	for _, s := range stubs {
		if err := a.makeWayFor(s.Head()); err != nil {
			return err
		}
		if _, err := readExactly(a.dir.segment(s.Number), s.Head()); err != nil {
			os.Remove(a.dir.segment(s.Number)) // or it is found damaged again
		}
		a.forgetDamage(s.Head())
	}
	for _, s := range slices.Backward(stubs) {
		a.noteInBackup(&s)
	}
	return nil
}

// FindCold returns a segment from the bucket, with no stub to go by, or nil.
func (a *Archive) FindCold(ctx context.Context, segment Item) []byte {
	if a.tier == nil || a.tier.Silent() {
		return nil
	}
	return a.tier.Find(ctx, segment)
}
