package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// packs is how far a checker has come with the cold bucket.
type packs struct {
	listed   []cold.Pack // those of one hundred
	current  cold.Pack
	segments [][]byte // the current pack's, if it was read
	fetched  int64
	// outage ends the checks of packs, and leaves the others to go on.
	outage error
}

// checkPack reports each lost pack once. It returns the stub's segment if that has been read.
func (c *checker) checkPack(ctx context.Context, s *Stub) []byte {
	if c.Cold++; s.Pack != c.current {
		c.current, c.segments = s.Pack, nil
		if c.outage == nil {
			c.outage = c.Note(fmt.Sprintf("segments %d to %d", s.Pack.First, s.Number), noVerdict(c.findPack(ctx, s)))
		}
	}
	if c.segments == nil {
		return nil
	}
	return c.segments[s.Number-s.Pack.First]
}

func (c *checker) findPack(ctx context.Context, s *Stub) error {
	tier, err := s.tier(c.Tier)
	switch {
	case err != nil:
	case c.AllPacks || c.fetched < scrubBytes:
		c.segments, err = tier.ReadPack(ctx, c.current)
		for _, data := range c.segments {
			c.fetched += int64(len(data))
		}
	case s.Backup != nil: // a listing does not show a version that has been written over
		_, err = tier.Read(ctx, c.current, s.Head())
	case !slices.Contains(c.listed, c.current):
		if c.listed, err = c.Tier.List(ctx, c.current.First); err == nil && !slices.Contains(c.listed, c.current) {
			err = cold.Missing(c.current)
		}
	}
	return err
}
