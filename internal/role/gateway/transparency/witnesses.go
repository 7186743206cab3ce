package transparency

// Each gateway asks the witnesses for itself, and stores nothing: a witness says how much of the log it has.

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/witness"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// witnessTime is how long the witnesses have to answer.
const witnessTime = 4 * time.Second

// maxCosignatures leaves an inclusion file room for its paths. It holds 14 lines of ML-DSA.
const maxCosignatures = logproof.MaxInclusionSize * 3 / 4

// tenantsPause comes between two rounds that tenants ask for. Witnesses are made for logs that seldom call.
const tenantsPause = 5 * time.Second

// A cosigning is one round of the witnesses.
type cosigning struct {
	size         uint64
	checkpoint   []byte // as the log signed it
	cosignatures []byte
	reports      []api.Witness
}

// freshRound returns a round that began after the call did.
func (h *Handler) freshRound(c *call.Call) (cosigning, error) {
	if c.Role() == api.Tenant {
		return h.cosignedForTenants.Fresh(c.R.Context())
	}
	return h.cosigned.Fresh(c.R.Context())
}

// dated returns an inclusion file under the last round's checkpoint. It returns nil if no witness has cosigned the file's entry in that round.
func (h *Handler) dated(ctx context.Context, file []byte, segment uint64) ([]byte, error) {
	round := h.cosigned.Cached()
	if round.size < segment || len(round.cosignatures) == 0 {
		return nil, nil
	}
	// Since the round, the log's key may have been replaced, or the cluster restored.
	if round.size > h.Results.Head() {
		return nil, nil
	} else if signed, err := h.Log.Checkpoint(ctx, round.size); err != nil || !bytes.Equal(signed, round.checkpoint) {
		return nil, err
	}
	consistency, err := h.Log.Consistency(ctx, segment, round.size)
	if err != nil {
		return nil, err
	}
	in, err := logproof.ParseInclusion(file)
	if err == nil {
		in, err = in.Under(slices.Concat(round.checkpoint, round.cosignatures), consistency)
	}
	if err != nil {
		return nil, err
	}
	return in.Bytes(), nil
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
	round.size = size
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
					lines[i], _, _ = w.Key.Cosignature(slices.Concat(round.checkpoint, h.cosigned.Cached().cosignatures))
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
	for _, line := range lines {
		if len(round.cosignatures)+len(line) <= maxCosignatures {
			round.cosignatures = append(round.cosignatures, line...)
		}
	}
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
