package archive

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin/checksummed"
)

// Findings are the result of Check.
type Findings struct {
	Segments uint64 `json:"segments"`
	Results  uint64 `json:"results"`
	Failures uint64 `json:"failures"`
	Blobs    int    `json:"blobs"`
	// IndexChecked is false if the store is running, since it holds the index's lock.
	IndexChecked bool     `json:"index_checked"`
	Problems     []string `json:"problems"`
	// Lacks lists what a stopped store's own state names and its archive does not have. That has been lost, unless the
	// store has peers, and was stopped before it had copied it.
	Lacks []string `json:"lacks,omitempty"`
}

const maxProblems = 100

func (f *Findings) problem(format string, args ...any) {
	if len(f.Problems) < maxProblems {
		f.Problems = append(f.Problems, fmt.Sprintf(format, args...))
	}
}

// Check reads the archive in dir from end to end, and changes nothing. Every file
// must match its hash, every segment follow the one before, no request be decided
// twice, and all of want be there. With withIndex, which needs the store to be
// stopped, the index must also say exactly what the segments do.
func Check(ctx context.Context, dir string, want Inventory, withIndex bool) (*Findings, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, err
	}
	c := checker{dir: folder(dir)}
	c.Problems = []string{}
	if withIndex {
		var err error
		if c.index, c.progress, err = openIndex(c.dir.join("index"), true, slog.New(slog.DiscardHandler)); err != nil {
			c.problem("the index can't be opened: %v", err)
		} else {
			defer c.index.db.Close()
			c.IndexChecked = true
		}
	}

	last, err := c.dir.lastSegment()
	if err != nil {
		c.problem("the segments can't be listed: %v", err)
	}
	c.Segments = max(want.Head.Number, c.progress.Head.Number, last)
	findings, err := c.run(ctx, want, append(c.dir.blobs(), Inventory{Files: c.dir.modelFiles()}.Blobs()...))
	if err != nil {
		return nil, err
	}
	return findings, findings.FindSecondOutcomes(ctx, dir)
}

// CheckCopy is Check for a folder that Copy wrote. It passes over what an interrupted Copy left beyond want.
// The chain shows that the segments are those that were committed, so it leaves out FindSecondOutcomes.
func CheckCopy(ctx context.Context, dir string, want Inventory) (*Findings, error) {
	c := checker{dir: folder(dir)}
	c.Problems, c.Segments = []string{}, want.Head.Number
	if _, err := os.Stat(c.dir.join("model-files")); err != nil {
		c.problem("the list of the models' files: %v", err)
	}
	return c.run(ctx, want, nil)
}

// FindLacking fills in Lacks. A segment counts whether it is in its place or still staged.
func (f *Findings) FindLacking(dir string, named Inventory) {
	for head := named.Head; head.Number > 0; head.Number-- {
		if _, err := readExactly(folder(dir).segment(head.Number), head.Hash); err == nil {
			break // and Check has followed the chain from there
		}
		data, err := readExactly(folder(dir).staged(head), head.Hash)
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
	for _, hash := range named.Blobs() {
		if _, err := os.Stat(folder(dir).blob(hash)); err != nil && len(f.Lacks) < maxProblems {
			f.Lacks = append(f.Lacks, fmt.Sprintf("model blob %x, which its state names, is not in its archive", hash))
		}
	}
}

// run checks otherBlobs as well as those of want.
func (c *checker) run(ctx context.Context, want Inventory, otherBlobs []store.Digest) (*Findings, error) {
	parent, parentKnown := store.Head{}, true
	for number := uint64(1); number <= c.Segments; number++ {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		s, head, err := c.dir.readSegment(number)
		if err != nil {
			c.problem("segment %d: %v", number, err)
			parentKnown = false
			continue
		}
		if parentKnown && s.Parent != parent.Hash {
			c.problem("segment %d does not follow segment %d: one of them was altered", number, number-1)
		}
		if number == want.Head.Number && head != want.Head {
			c.problem("segment %d is not the one that was committed", number)
		}
		c.segment(s, head)
		parent, parentKnown = head, true
	}
	for _, path := range c.dir.damagedStaged() {
		c.problem("%s does not match its hash", path)
	}
	if _, _, err := checksummed.Read(c.dir.join("model-files")); err != nil && !os.IsNotExist(err) {
		c.problem("the list of the models' files: %v", err)
	}
	if c.index != nil {
		if err := c.index.db.CheckTables(); err != nil {
			c.problem("the index is damaged: %v", err)
		}
		if count, _, err := c.index.scan([]byte("r"), int(c.progress.Outcomes)+1); err != nil {
			c.problem("the index is damaged: %v", err)
		} else if uint64(count) != c.progress.Outcomes {
			c.problem("the index does not hold the %d outcomes that it should", c.progress.Outcomes)
		}
	}

	var blobs []store.Digest
	for _, hash := range append(want.Blobs(), otherBlobs...) {
		if !slices.Contains(blobs, hash) {
			blobs = append(blobs, hash)
		}
	}
	for _, hash := range blobs {
		if _, err := readExactly(c.dir.blob(hash), hash); err != nil {
			c.problem("model blob: %v", err)
		}
	}
	c.Blobs = len(blobs)
	return &c.Findings, nil
}

type checker struct {
	Findings
	dir      folder
	index    *index
	progress progress
}

func (c *checker) segment(s *store.Segment, head store.Head) {
	// After a crash the index may be behind the segments, which is no damage.
	indexed := c.index != nil && s.Number <= c.progress.Head.Number
	if indexed {
		var hash store.Digest
		c.index.get(hashKey(s.Number), &hash)
		if indexed = hash == head.Hash; !indexed {
			c.problem("the index disagrees with segment %d", s.Number)
		}
	}
	for _, o := range s.Outcomes {
		if o.Failure == "" {
			c.Results++
		} else {
			c.Failures++
		}
		if indexed {
			var e entry
			c.index.get(entryKey(o.Header.Key), &e)
			if indexed = e == (entry{Segment: s.Number, Outcome: o}); !indexed {
				c.problem("the index disagrees with segment %d", s.Number)
			}
		}
	}
}
