package archive

// This file copies one store's index to another, table by table. Entering years of stubs again would take days.

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// An Offer is a checkpoint of an index, which its store keeps for as long as it is being read.
type Offer struct {
	Name  string
	Sizes map[string]int64 // of its files
	// Converted is IsConverted. It tells an index of twins from one that has the same hashes, and the IDs of release 0.1.0.
	Converted bool
}

// An OfferPart asks for some bytes of one of an Offer's files.
type OfferPart struct {
	Name, File string
	Offset     int64
}

const (
	// MaxOfferPart bounds the bytes that ReadOffer returns.
	MaxOfferPart = 4 << 20
	// offerPatience is how long an offer is kept after it was last read. It holds on to tables that compactions have replaced.
	offerPatience = time.Minute

	offers, incomingIndex = "offers", "index.new"
)

// Offer makes one, at the cost of a link to each table.
func (a *Archive) Offer(ctx context.Context) (Offer, error) {
	o := Offer{Name: rand.Text(), Sizes: map[string]int64{}, Converted: IsConverted(a.Dir())}
	if err := a.flush(ctx); err != nil {
		return o, err
	}
	if err := a.withIndex(func(x *index) error { return x.db.Checkpoint(a.dir.join(offers, o.Name)) }); err != nil {
		return o, err
	}
	o.Converted = o.Converted && IsConverted(a.Dir())
	files, err := os.ReadDir(a.dir.join(offers, o.Name))
	for _, file := range files {
		info, err := file.Info()
		if err != nil {
			return o, err
		}
		o.Sizes[file.Name()] = info.Size()
	}
	return o, err
}

// ReadOffer returns a part of an offer.
func (a *Archive) ReadOffer(part OfferPart) ([]byte, error) {
	root, err := os.OpenRoot(a.dir.join(offers))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	root.Chtimes(part.Name, time.Time{}, time.Now()) // or the offer is dropped early, and asked for again
	file, err := root.Open(filepath.Join(part.Name, part.File))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, MaxOfferPart)
	n, err := file.ReadAt(data, part.Offset)
	if n > 0 {
		err = nil
	}
	return data[:n], err
}

// DropOffers deletes those that nobody is reading.
func (a *Archive) DropOffers() {
	for _, path := range durable.Glob(a.dir.join(offers), "*") {
		if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()).Abs() > offerPatience {
			os.RemoveAll(path)
		}
	}
}

// TakeOffer puts another store's index in the place of this one's, if all its checksums hold. The head then leaps, so reach
// must first get all the segments up to that. TakeOffer belongs to the goroutine that calls Advance.
func (a *Archive) TakeOffer(o Offer, read func(OfferPart) ([]byte, error), reach func(store.Head) error) error {
	if IsConverted(a.Dir()) && !o.Converted {
		return errors.New("the index that was offered is from before the migration")
	}
	incoming := a.dir.join(incomingIndex)
	os.RemoveAll(incoming)
	defer os.RemoveAll(incoming)
	for file, size := range o.Sizes {
		err := durable.Replace(filepath.Join(incoming, filepath.Base(file)), func(w io.Writer) error {
			for part := (OfferPart{o.Name, file, 0}); part.Offset < size; {
				data, err := read(part)
				if err == nil {
					_, err = w.Write(data)
				}
				if part.Offset += int64(len(data)); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	x, offered, err := openIndex(incoming, true, a.log)
	if err != nil {
		return err
	}
	if err := errors.Join(x.db.CheckTables(), x.db.Close()); err != nil {
		return err
	}
	if own, _ := a.Head(); offered.Head.Number <= own.Number {
		return errors.New("the index that was offered is no further than this one")
	}
	if err := reach(offered.Head); err != nil {
		return err
	}
	if _, err := a.dir.walk().readExactly(offered.Head); err != nil {
		return err
	}
	defer os.RemoveAll(a.dir.join(oldIndex))
	return a.replaceIndex(oldIndex, func(dir string) error { return os.Rename(incoming, dir) })
}

// Follow returns the last segment of the chain that goes on from one, whether or not the index has them.
func (a *Archive) Follow(from store.Head) store.Head {
	for w := a.dir.walk(); ; {
		k, err := w.read(from.Number + 1)
		if err != nil || k.Parent != from.Hash {
			return from
		}
		from = k.Head()
	}
}
