package translog

import (
	"context"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// Tile returns a tile of hashes, or a bundle of entries.
func (l *Log) Tile(ctx context.Context, t tlog.Tile) (data []byte, _ error) {
	first := t.N << logproof.TileHeight
	if t.L > 0 {
		return l.upperTile(ctx, t.L*logproof.TileHeight, first, t.W)
	}
	headings, err := l.stores.Headings(ctx, uint64(first+1), t.W)
	for _, h := range headings {
		b := blockOf(h.SegmentHeader)
		if h.Format1 {
			if b, err = l.block(ctx, h.Number); err != nil {
				return nil, err
			}
		}
		if hash := b.Hash(); t.L == 0 {
			data = append(data, hash[:]...)
		} else {
			data = b.Entry.AppendToBundle(data)
		}
	}
	return data, err
}

// upperTile makes several calls to the stores at once, since each hash takes two.
func (l *Log) upperTile(ctx context.Context, level int, first int64, width int) ([]byte, error) {
	data := make([]byte, width*tlog.HashSize)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for i := range width {
		group.Go(func() error {
			h, err := l.hash(ctx, subtree{level, first + int64(i)})
			copy(data[i*tlog.HashSize:], h[:])
			return err
		})
	}
	return data, group.Wait()
}
