package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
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
	c := checker{dir: folder(dir), decided: map[[16]byte]struct{}{}}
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

	c.Segments = max(want.Head.Number, c.progress.Head.Number, c.dir.lastSegment())
	return c.run(ctx, want)
}

// CheckCopy is Check for a folder that Copy wrote. It passes over what an interrupted Copy left beyond want.
func CheckCopy(ctx context.Context, dir string, want Inventory) (*Findings, error) {
	c := checker{dir: folder(dir), decided: map[[16]byte]struct{}{}}
	c.Problems, c.Segments = []string{}, want.Head.Number
	if _, err := os.Stat(c.dir.join("model-files")); err != nil {
		c.problem("the list of the models' files: %v", err)
	}
	return c.run(ctx, want)
}

func (c *checker) run(ctx context.Context, want Inventory) (*Findings, error) {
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

	blobs := c.dir.blobs()
	for _, hash := range append(want.Blobs(), Inventory{Files: c.dir.modelFiles()}.Blobs()...) {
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
	decided  map[[16]byte]struct{} // hashed, to keep it to some tens of bytes a request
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
		key := entryKey(o.Header.Key)
		sum := sha256.Sum256(key)
		if _, twice := c.decided[[16]byte(sum[:])]; twice {
			c.problem("segment %d decides %s of %s a second time", s.Number, o.Header.Key.ID, o.Header.Key.Tenant)
		}
		c.decided[[16]byte(sum[:])] = struct{}{}
		if indexed {
			var e entry
			c.index.get(key, &e)
			if indexed = e == (entry{Segment: s.Number, Outcome: o}); !indexed {
				c.problem("the index disagrees with segment %d", s.Number)
			}
		}
	}
}

// lastSegment returns the highest number that has a file.
func (f folder) lastSegment() (last uint64) {
	paths, _ := filepath.Glob(f.join("segments", "*", "*.seg"))
	for _, path := range paths {
		var number uint64
		fmt.Sscanf(filepath.Base(path), "%d.seg", &number)
		last = max(last, number)
	}
	return last
}
