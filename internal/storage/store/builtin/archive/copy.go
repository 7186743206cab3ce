package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/fsck"
)

// A Source returns a blob by its hash, or a committed segment by its number alone.
type Source func(context.Context, Item) ([]byte, error)

// Get makes a Source a store.Blobs.
func (s Source) Get(ctx context.Context, item Item) ([]byte, error) { return s(ctx, item) }

// ErrOtherHistory means that a log does not extend the one that a copy already holds.
var ErrOtherHistory = errors.New("the log does not extend the one that is already there")

// ErrNoPiece means that a piece of a job or a model could not be copied. A later inventory may not need it.
var ErrNoPiece = errors.New("a piece of a job or a model could not be copied")

// copyWindow is how many segments are fetched at once.
const copyWindow = 8

// A Copy makes a folder an archive with no index. An earlier copy's segments are all read again, and until Finish are replaced only
// if they are damaged. So that stays whole whatever becomes of this one.
type Copy struct {
	Dir  string
	From Source
	// Last is the last sound segment that the folder has.
	Last store.Head
	// Tier may be nil. Otherwise the segments that are due go on to it, since the disk may be too small for all.
	Tier *cold.Tier
	// Log, if it is set, writes the log into Dir. Extend then reads no segment.
	Log func(ctx context.Context, dir string, want Inventory) error
	// Forms are those of the segments that Extend has left in the folder.
	Forms fsck.Forms

	// Lost are the models' blobs and the jobs' pieces that Extend has found the source to lack.
	Lost []store.Digest

	// Extend has read the segments up to whole, and judged them by a disposal.
	whole          store.Head
	disposal       store.Disposal
	tooFull, plain []store.Head
}

// Extend makes the folder hold exactly the log in want, and its blobs. It may be called again with a later inventory.
func (c *Copy) Extend(ctx context.Context, want Inventory) error {
	f, from := folder(c.Dir), c.From
	if extends, err := (&store.Contents{Head: want.Head}).Extends(ctx, from, c.Last); !extends {
		return cmp.Or(err, ErrOtherHistory)
	}
	// The pieces come first, since a running cluster deletes a job's soon after its lines are decided, and a model's when it is retired.
	var lacking error
	for i, hash := range slices.Concat(want.Pieces, want.Blobs()) {
		path, isPiece := f.blob(hash), i < len(want.Pieces)
		if isPiece {
			path = f.piece(hash)
		}
		switch err := copyBlob(ctx, path, hash, from); {
		case err == nil, isPiece && errors.Is(err, store.ErrGivenUp):
		case !errors.Is(err, ErrMissing):
			return fmt.Errorf("%w: %w", ErrNoPiece, err)
		case !isPiece || !slices.Contains(c.Lost, hash): // or else the piece was gone before this inventory named it, and the copy does without it
			c.Lost, lacking = append(c.Lost, hash), cmp.Or(lacking, err)
		}
	}
	if lacking != nil {
		return fmt.Errorf("%w: %w", ErrNoPiece, lacking)
	}
	if err := c.copyLog(ctx, want); err != nil {
		return err
	}
	for number, err := range f.after(want.Head.Number) { // left by a copy that was interrupted
		if err == nil {
			err = os.Remove(f.segment(number))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := f.saveKeyring(want.Keyring); err != nil {
		return err
	}
	return checksummed.Save(f.join("model-files"), want.Files)
}

// Finish gives the earlier copy's segments the form that the last inventory's keyring calls for. That copy is then whole no more.
func (c *Copy) Finish(ctx context.Context) (err error) {
	f := folder(c.Dir)
	for i, segment := range c.plain {
		path := f.segment(segment.Number)
		err := os.Rename(f.waitingTwins().segment(segment.Number), path)
		if i+1 == len(c.plain) || filepath.Dir(f.segment(c.plain[i+1].Number)) != filepath.Dir(path) {
			err = cmp.Or(err, durable.SyncDir(filepath.Dir(path)))
		}
		if err != nil {
			return err
		}
	}
	for i := 0; i < len(c.tooFull) && err == nil; i++ {
		if k, _ := f.walk().read(c.tooFull[i].Number); k.stub != nil {
			err = f.spend(k)
		} else {
			err = cmp.Or(f.thinFile(c.disposal, c.tooFull[i], f.writeSegment), ctx.Err())
		}
	}
	return cmp.Or(err, os.RemoveAll(string(f.waitingTwins())))
}

// ReplacesOriginals reports whether Finish would put twins in the place of segments of release 0.1.0.
func (c *Copy) ReplacesOriginals() bool { return len(c.plain) > 0 }

// waitingTwins is where a copy keeps them until Finish. A keyring from before the migration can't read them, and one from after it
// takes no segment in the clear.
func (f folder) waitingTwins() folder { return folder(f.join("twins")) }

// orTwin returns a segment's bytes, or its waiting twin's if the keyring calls for those.
func (f folder) orTwin(number uint64, data []byte, ring store.Keyring) []byte {
	if ring.Disposal.Stale(data) {
		if twin, _, err := segmentFile.Read(f.waitingTwins().segment(number)); err == nil {
			return twin
		}
	}
	return data
}

func (c *Copy) copyLog(ctx context.Context, inventory Inventory) error {
	if c.Log != nil {
		return c.Log(ctx, c.Dir, inventory)
	}
	want, d := inventory.Head, inventory.Keyring.Disposal
	if !c.disposal.Covers(d) { // so segments that were right may now be too full
		c.whole, c.Forms, c.tooFull, c.plain = store.Head{}, fsck.Forms{}, nil, nil
	}
	c.disposal = d
	for unmoved := uint64(0); c.whole.Number < want.Number; {
		first := c.whole.Number + 1
		segments := make([]copied, min(cold.Hundred-first%cold.Hundred, want.Number-c.whole.Number))
		group, copying := errgroup.WithContext(ctx)
		group.SetLimit(copyWindow)
		for i := range segments {
			group.Go(func() (err error) {
				segments[i], err = c.copySegment(copying, first+uint64(i), d)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, s := range segments {
			if s.Parent != c.whole.Hash {
				return fmt.Errorf("segment %d does not follow segment %d", s.Number, c.whole.Number)
			}
			if c.whole = s.Head(); s.tooFull {
				c.tooFull = append(c.tooFull, c.whole)
			}
			if s.waits {
				c.plain = append(c.plain, c.whole)
			}
			if c.Forms.Add(s.Heading, s.deleted); s.lost != nil {
				c.Forms.AddLost(s.Heading)
			}
		}
		if err := folder(c.Dir).fileLosses(segments); err != nil {
			return err
		}
		if c.whole.Number > c.Last.Number {
			c.Last = c.whole
		}
		if c.Tier == nil {
			continue
		}
		if err := folder(c.Dir).moveAll(ctx, c.Tier, d, &unmoved, c.whole.Number); err != nil {
			return fmt.Errorf("the segments from %d on could not be moved to the cold bucket. Run this again once that works, "+
				"or take `cold` out of the store's node.json to keep all on its disk: %w", first, err)
		}
	}
	if c.whole != want {
		return fmt.Errorf("segment %d is not the one that was committed", c.whole.Number)
	}
	return nil
}

type copied struct {
	store.Heading
	deleted store.Disposal
	tooFull bool
	waits   bool // among the waitingTwins
	// lost is its stub, if it has no body. changed says that the folder has yet to gain or lose that.
	lost    *Stub
	changed bool
}

// fileLosses takes some segments of one hundred.
func (f folder) fileLosses(segments []copied) (err error) {
	var lost []Stub
	found := map[uint64]bool{}
	for _, s := range segments {
		if s.changed && s.lost != nil {
			lost = append(lost, *s.lost)
		} else if s.changed {
			found[s.Number] = true
		}
	}
	if first := segments[0].Number; len(lost) > 0 {
		old, _ := f.stubs(first) // a damaged file's segments have all been asked for again
		err = f.saveStubs(old, lost)
	}
	if len(found) > 0 && err == nil {
		err = f.dropStubs(segments[0].Number, func(s Stub) bool { return found[s.Number] })
	}
	return err
}

func (c *Copy) copySegment(ctx context.Context, number uint64, d store.Disposal) (none copied, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	var had kept
	f := folder(c.Dir)
	if number <= c.Last.Number {
		had, _ = f.walk().read(number)
	}
	old := copied{Heading: had.Heading, deleted: had.deleted(), tooFull: had.tooFull(d), waits: d.Stale(had.data), lost: had.stub}
	if had.data != nil && !old.waits && d.Covers(old.deleted) {
		return old, nil
	}
	var h store.Heading
	data, err := c.From(ctx, Item{Number: number})
	switch lost, isLost := errors.AsType[*store.LostBody](err); {
	case isLost && had.Number == 0:
		return c.copyRemains(ctx, lost, d)
	case isLost && !old.waits, err != nil && had.stub != nil:
		return old, nil
	}
	if err == nil {
		h, err = store.ParseHeading(data)
	}
	if err == nil && h.Head() != store.BlobOf(number, data) {
		err = checksummed.ErrDamaged
	} else if d.Stale(data) {
		err = errors.New("it came in the clear, from a store that has yet to encrypt it: try again later")
	}
	if err != nil {
		return none, fmt.Errorf("segment %d: %w", number, err)
	}
	if data, _ = d.Thin(data); had.Number > 0 && partsLeft(had.data) > partsLeft(data) {
		return old, nil
	}
	if old.waits {
		f = f.waitingTwins()
	}
	return copied{Heading: h, deleted: store.Deleted(data), waits: old.waits, changed: had.stub != nil}, f.writeSegment(h.Head(), data)
}

func (c *Copy) copyRemains(ctx context.Context, lost *store.LostBody, d store.Disposal) (none copied, _ error) {
	r, err := lost.Read(ctx)
	if err != nil {
		return none, fmt.Errorf("segment %d: %w", lost.Heading.Number, err)
	}
	k := kept{Heading: r.Heading, stub: new(lostStub(r.Heading, entriesLeft(r, d)))}
	path := folder(c.Dir).segment(k.Number)
	if _, _, err = segmentFile.Read(path); errors.Is(err, checksummed.ErrDamaged) { // which would hide the stub
		err = os.Remove(path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return none, fmt.Errorf("%s may be the last copy of segment %d, and could not be read: try again, or move it aside", path, k.Number)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return none, err
	}
	return copied{Heading: k.Heading, deleted: k.deleted(), lost: k.stub, changed: true}, nil
}

func copyBlob(ctx context.Context, path string, hash store.Digest, from Source) error {
	_, unread := readExactly(path, Item{Hash: hash})
	if unread == nil {
		return nil
	}
	data, err := from(ctx, Item{Hash: hash})
	if errors.Is(err, ErrMissing) && unreadable(unread) {
		return fmt.Errorf("%s may be the last copy of a blob, and could not be read: try again, or move it aside", path)
	} else if err != nil {
		return fmt.Errorf("blob %x: %w", hash, err)
	}
	if sha256.Sum256(data) != hash {
		return fmt.Errorf("blob %x does not match its hash", hash)
	}
	return checksummed.Write(path, data, hash)
}

// FolderSource reads from a copy that has stubs only for what is lost. ring is that of its inventory.
func FolderSource(dir string, ring store.Keyring) Source {
	return func(ctx context.Context, item Item) ([]byte, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if item.Number == 0 {
			if data, err := readExactly(folder(dir).piece(item.Hash), item); !errors.Is(err, fs.ErrNotExist) {
				return data, err
			}
			return readExactly(folder(dir).blob(item.Hash), item)
		}
		k, err := folder(dir).walk().read(item.Number)
		if k.stub == nil {
			return folder(dir).orTwin(item.Number, k.data, ring), err
		}
		remains, err := k.remains()
		return nil, cmp.Or[error](err, remains.Lost(k.stub.errLost()))
	}
}
