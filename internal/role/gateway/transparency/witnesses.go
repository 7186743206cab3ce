package transparency

// Each gateway asks the witnesses for itself, and stores nothing: a witness says how much of the log it has.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/witness"
)

// witnessTime is how long the witnesses have to answer.
const witnessTime = 4 * time.Second

// A cosigning is one round of the witnesses.
type cosigning struct {
	checkpoint   []byte // as the log signed it
	cosignatures []byte
	reports      []api.Witness
}

// cosign has the witnesses cosign the latest checkpoint. A round may begin before the last has ended.
func (h *Handler) cosign(ctx context.Context) (round cosigning, err error) {
	for try, behind := 0, true; try < 3 && behind && err == nil; try++ {
		if err = h.Results.AskHead(ctx); err == nil {
			round, behind, err = h.cosignAt(ctx, h.Results.Head())
		}
	}
	return round, err
}

// cosignAt also reports whether another gateway has shown some witness a later checkpoint.
func (h *Handler) cosignAt(ctx context.Context, size uint64) (round cosigning, behind bool, err error) {
	checkpoint, err := h.Log.Tree(ctx, size)
	if err == nil {
		round.checkpoint, err = h.Log.Checkpoint(ctx, size)
	}
	if err != nil {
		return round, false, err
	}
	ctx, cancel := context.WithTimeout(ctx, witnessTime)
	defer cancel()
	added := h.Witnesses()
	lines, errs := make([][]byte, len(added)), make([]error, len(added))
	var calls sync.WaitGroup
	for i, a := range added {
		var w *witness.Witness
		if w, errs[i] = h.witness(a); w != nil {
			calls.Go(func() {
				if lines[i], errs[i] = w.Cosign(ctx, checkpoint, round.checkpoint, h.Log.Consistency); errs[i] != nil {
					// Its last cosignature stands if it is of this checkpoint. That has a date, which an auditor checks.
					lines[i], _ = w.Key.Cosignature(slices.Concat(round.checkpoint, h.cosigned.Cached().cosignatures))
				}
			})
		}
	}
	calls.Wait()
	for i, a := range added {
		if errs[i] != nil {
			a.Problem = errs[i].Error()
		} else {
			a.Size = &size
		}
		round.reports = append(round.reports, a.Witness)
	}
	round.cosignatures = slices.Concat(lines...)
	return round, errors.Is(errors.Join(errs...), witness.ErrAhead), nil
}

func (h *Handler) witness(added grant.Witness) (*witness.Witness, error) {
	if added.Problem != "" {
		return nil, errors.New(added.Problem)
	}
	w := &witness.Witness{URL: added.URL}
	if err := w.Key.UnmarshalText([]byte(added.Key)); err != nil {
		return nil, err
	}
	kept, _ := h.witnesses.LoadOrStore(added.Entry, w)
	return kept.(*witness.Witness), nil
}

// WitnessReports says how each witness last answered this gateway.
func (h *Handler) WitnessReports() (reports []api.Witness) {
	last := h.cosigned.Cached().reports
	for _, a := range h.Witnesses() {
		if i := slices.IndexFunc(last, func(r api.Witness) bool { return r.URL == a.URL && r.Key == a.Key }); i >= 0 {
			a.Witness = last[i]
		}
		reports = append(reports, a.Witness)
	}
	return reports
}
