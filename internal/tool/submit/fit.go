package submit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/receipt"
)

// A fitter finds a line that none of the pinned versions would take. The network would refuse only that
// line's job, after it had accepted the earlier ones, and would count the lines from that job's first.
type fitter struct {
	cards []*receipt.Card
	rows  []row // that have yet to be checked
	bytes int
}

// newFitter checks nothing for lone requests, each of which is refused by itself.
func newFitter(ctx context.Context, job Job) (*fitter, error) {
	f := new(fitter)
	if job.Name == "" {
		return f, nil
	}
	c, err := client.New(job.Config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	for _, version := range job.Config.Pinned[job.Model] {
		if card, err := c.Card(ctx, version); err == nil {
			f.cards = append(f.cards, card)
		} else if !errors.Is(err, client.ErrNotFound) {
			return nil, err
		}
	}
	return f, nil
}

// add may return the error of an earlier row.
func (f *fitter) add(r row) error {
	const pageSize = 1 << 20
	if f.rows, f.bytes = append(f.rows, r), f.bytes+size(r.Request); f.bytes < pageSize {
		return nil
	}
	return f.flush()
}

func (f *fitter) flush() error {
	errs := make([]error, len(f.rows))
	parallel.For(len(errs), func(i int) {
		for _, card := range f.cards {
			if _, errs[i] = card.Quantize(f.rows[i].Request); errs[i] == nil {
				return
			}
			errs[i] = fmt.Errorf("line %d: %w", f.rows[i].Line, errs[i])
		}
	})
	f.rows, f.bytes = f.rows[:0], 0
	return cmp.Or(errs...)
}
