package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/fsck"
)

// A Scope says how much of an archive to check.
type Scope struct {
	// From leaves out the segments before a time, and the index's entries for them.
	From time.Time
	// Tier is needed if any segment has moved. Each pack is looked for there, but only the newest are read, unless AllPacks is set.
	Tier     *cold.Tier
	AllPacks bool
	// Named, unless it is nil, asks a running cluster what it names now. Its stores delete a job's pieces and a retired version's blobs.
	Named func() (Inventory, error)
}

// Check reads the archive in dir, and changes nothing. Every file
// must match its hash, every segment follow the one before, no request be decided
// twice, and all of want be there. With withIndex, which needs the store to be
// stopped, the index must also say exactly what the segments do.
func Check(ctx context.Context, dir string, want Inventory, withIndex bool, scope Scope) (*fsck.Findings, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, err
	}
	c := checker{Findings: fsck.New(0), Scope: scope, dir: folder(dir)}
	if withIndex {
		var err error
		if c.index, c.progress, err = openIndex(c.dir.join("index"), true, slog.New(slog.DiscardHandler)); err != nil {
			c.Problem("the index can't be opened: %v", err)
		} else {
			defer c.index.db.Close()
			c.IndexChecked = true
		}
	}

	last, err := c.dir.lastSegment()
	if err != nil {
		c.Problem("the segments can't be listed: %v", err)
	}
	c.Segments, c.Twice = max(want.Head.Number, c.progress.Head.Number, last), true
	outage := c.run(ctx, want, append(c.dir.blobs(), Inventory{Files: c.dir.modelFiles()}.Blobs()...))
	c.checkForms(want.Keyring)
	c.CheckCards(append(c.dir.modelFiles(), want.Files...))
	return c.End(outage)
}

// checkForms goes by the archive's keyring as it is now, or by the cluster's if that is known and later.
func (c *checker) checkForms(clusters store.Keyring) {
	ring := c.dir.keyring()
	if clusters.Replaces(ring) {
		ring = clusters
	}
	if clusters.IsNone() { // the other stores may have thinned the packs by a later one
		c.Forms = c.onDisk
	}
	c.CheckForms(ring)
}

// CheckCopy is Check for a folder that Copy wrote. It passes over what an interrupted Copy left beyond want.
// The chain shows that the segments are those that were committed, so it looks for second outcomes only if asked.
// It leaves the Forms' losses to its caller, since the rest of such a copy can still be restored.
func CheckCopy(ctx context.Context, dir string, want Inventory, from time.Time, twice bool) (*fsck.Findings, error) {
	c := checker{Findings: fsck.New(want.Head.Number), Scope: Scope{From: from}, dir: folder(dir)}
	if _, err := os.Stat(c.dir.join("model-files")); err != nil {
		c.Problem("the list of the models' files: %v", err)
	}
	c.Twice = twice
	outage := c.run(ctx, want, nil)
	c.Keyring, c.Problems = want.Keyring, append(c.Problems, c.Forms.Misfits(want.Keyring)...)
	return c.Findings, outage
}

// FindLacking fills in f.Lacks. A segment counts whether it is in its place or still staged.
func FindLacking(f *fsck.Findings, dir string, named Inventory) {
	for head := named.Head; head.Number > 0; head.Number-- {
		if _, err := folder(dir).walk().readExactly(head); err == nil {
			break // and Check has followed the chain from there
		}
		data, err := readExactly(folder(dir).staged(head), head)
		if err == nil {
			head.Hash, err = store.ParseParent(data)
		}
		if err != nil {
			f.Lacks = append(f.Lacks, fmt.Sprintf("segment %d, which its state names, is not in its archive", head.Number))
			break
		}
	}
	if _, err := os.Stat(folder(dir).join("model-files")); err != nil && len(named.Files) > 0 {
		f.Lacks = append(f.Lacks, "the list of the models' files is not in its archive, so it could serve no card without a quorum")
	} else if !folder(dir).lists(named.Files) {
		f.Lacks = append(f.Lacks, "its archive's list of the models' files lacks some that its state names: start the store, which writes it again")
	}
	for _, hash := range named.Pieces {
		if _, err := readExactly(folder(dir).piece(hash), Item{Hash: hash}); err != nil && !os.IsNotExist(err) {
			f.Problem("a job's piece: %v", err)
		} else if err != nil && len(f.Lacks) < fsck.MaxProblems {
			f.Lacks = append(f.Lacks, fmt.Sprintf("a job's piece %x, which its state names, is not in its archive", hash))
		}
	}
	for _, hash := range named.Blobs() {
		if _, err := os.Stat(folder(dir).blob(hash)); err != nil && len(f.Lacks) < fsck.MaxProblems {
			f.Lacks = append(f.Lacks, fmt.Sprintf("model blob %x, which its state names, is not in its archive", hash))
		}
	}
}

// run checks otherBlobs as well as those of want.
func (c *checker) run(ctx context.Context, want Inventory, otherBlobs []store.Digest) error {
	for _, hash := range want.Pieces { // first, as in Copy
		if _, err := readExactly(c.dir.piece(hash), Item{Hash: hash}); err != nil && !c.wasDropped(hash, err) {
			c.Problem("a job's piece: %v", err)
		}
	}
	if err := c.SkipUntil(ctx, &Reader{dir: c.dir}, c.From); err != nil {
		return err
	}
	c.log, c.keyring, c.GivenUp = c.dir.walk(), want.Keyring, want.Keyring.GivenUp
	if want.Keyring.IsNone() {
		c.GivenUp = c.dir.keyring().GivenUp
	}
	if err := c.CheckLog(ctx, Source(c.read), want.Head, c.checkEntries); err != nil {
		return err
	}
	for _, path := range c.dir.damagedStaged() {
		c.Problem("%s does not match its hash", path)
	}
	if _, _, err := checksummed.Read(c.dir.join("model-files")); err != nil && !os.IsNotExist(err) {
		c.Problem("the list of the models' files: %v", err)
	}
	if _, _, err := checksummed.Read(c.dir.join(keyringFile)); err != nil && (want.Keyring.Serial > 0 || !os.IsNotExist(err)) {
		c.Problem("the copy of the keyring: %v", err)
	}
	if c.index != nil && c.Skipped == 0 {
		if err := c.index.db.CheckTables(); err != nil {
			c.Problem("the index is damaged: %v", err)
		}
		if count, err := c.index.sizeAfter(c.expired); err != nil {
			c.Problem("the index is damaged: %v", err)
		} else if count != c.indexed && len(c.Problems) == 0 {
			c.Problem("the index does not hold the %d outcomes that it should", c.indexed)
		}
	}

	var blobs []store.Digest
	for _, hash := range append(want.Blobs(), otherBlobs...) {
		if !slices.Contains(blobs, hash) {
			blobs = append(blobs, hash)
		}
	}
	for _, hash := range blobs {
		if _, err := readExactly(c.dir.blob(hash), Item{Hash: hash}); err != nil && !c.wasDropped(hash, err) {
			c.Problem("model blob: %v", err)
		}
	}
	c.Blobs = len(blobs)
	return c.outage
}

type checker struct {
	*fsck.Findings
	Scope
	dir      folder
	index    *index
	progress progress
	keyring  store.Keyring

	log  *walk
	last kept // that read has read
	packs
	onDisk fsck.Forms // of the files and the stubs
	// The segments up to expired may be in the index or not. The later ones have indexed IDs.
	expired uint64
	indexed int
}

// wasDropped reports whether a blob or a piece could not be read because the cluster has done with it.
func (c *checker) wasDropped(hash store.Digest, unread error) bool {
	if c.Named == nil || !os.IsNotExist(unread) || len(c.Problems) >= fsck.MaxProblems {
		return false
	}
	now, err := c.Named()
	if err != nil { // so the cluster is not running, and is not waited for again
		c.Named = nil
	}
	return err == nil && !slices.Contains(append(now.Blobs(), now.Pieces...), hash)
}

// read is a Source.
func (c *checker) read(ctx context.Context, item Item) (_ []byte, err error) {
	if c.last, err = c.log.read(item.Number); err == nil {
		c.onDisk.Add(c.last.Heading, c.last.deleted())
	}
	if c.expired = max(c.expired, c.last.Expiry.Segment); c.last.stub == nil || ctx.Err() != nil {
		return c.dir.orTwin(item.Number, c.last.data, c.keyring), cmp.Or(ctx.Err(), err)
	}
	lost := c.last.stub.Lost || c.GivenUp.Has(item.Number)
	if lost {
		c.onDisk.AddLost(c.last.Heading)
	} else if data := c.checkPack(ctx, c.last.stub); data != nil {
		return data, nil
	}
	e, err := c.last.entries()
	if err == nil {
		err = c.checkIndex(c.last.Head(), e)
	}
	return nil, cmp.Or[error](err, &fsck.Unread{Heading: c.last.Heading, Usage: e.Usage, Lost: lost})
}

func (c *checker) checkEntries(s *store.Segment, head store.Head) error {
	e := entriesOf(s)
	if c.last.stub != nil {
		// Another store may have thinned the pack, or may be yet to.
		own, _ := c.last.entries()
		if c.last.Head() != head || own.Expired == e.Expired && !bytes.Equal(codec.Marshal(own), codec.Marshal(e)) {
			return errors.New("its stub disagrees with it")
		}
		e = own
	}
	return c.checkIndex(head, e)
}

func (c *checker) checkIndex(head store.Head, e entries) error {
	if c.index == nil || head.Number > c.progress.Head.Number { // after a crash the index may be behind, which is no damage
		return nil
	}
	var hash store.Digest
	c.index.get(hashKey(head.Number), &hash)
	if head.Number <= c.expired {
		e.Keys = nil
	}
	freed := c.GivenUp.Frees(head.Number) // so its IDs may have been used again, or be yet to be entered
	if freed {
		e.Filed = nil
	}
	for _, j := range e.Filed {
		if own, _ := c.index.job(j.Key); j.Ended() > c.expired && !bytes.Equal(codec.Marshal(own), codec.Marshal(&j)) {
			return errors.New("the index disagrees with a job that it has filed")
		}
	}
	statuses, err := c.index.lookup(e.Keys)
	own := slices.DeleteFunc(statuses, func(s store.Status) bool { return s.Segment != head.Number })
	if c.indexed += len(own); err != nil || hash != head.Hash || len(own) < len(e.Keys) && !freed {
		return errors.New("the index disagrees with it")
	}
	return nil
}
