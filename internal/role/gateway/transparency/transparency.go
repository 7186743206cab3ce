// Package transparency answers the calls of the transparency log (docs/design/log.md).
//
// It promises that a checkpoint covers every segment that was committed before the call, and that a tenant has old
// hashes computed for one call at a time. It may import call, results, grant and witness, but no other handlers.
package transparency

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/latest"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
)

const plainText = "text/plain; charset=utf-8"

// Config is what a Handler needs.
type Config struct {
	Log     *translog.Log
	Results *results.Reader
	// Head asks the stores for the number of the last segment.
	Head func(context.Context) (uint64, error)
	// Keyring and Disclose are the vault's.
	Keyring   func(context.Context, store.Keyring) (store.Keyring, error)
	Disclose  func(ctx context.Context, segment uint64) (*body.Disclosure, error)
	Witnesses func() []grant.Witness
}

// A Handler answers the calls of the transparency log.
type Handler struct {
	Config

	hashing    quota.TenantLock
	disclosing *semaphore.Weighted
	cosigned   *latest.Value[cosigning]
	// cosignedForTenants begins a round of cosigned, but less often.
	cosignedForTenants *latest.Value[cosigning]
	witnesses          sync.Map // of *witness.Witness, by their entries
}

// New returns a Handler that has yet to call any witness.
func New(config Config) *Handler {
	h := &Handler{Config: config, disclosing: semaphore.NewWeighted(maxDisclosing)}
	h.cosigned = latest.New(time.Second, h.cosign)
	h.cosignedForTenants = latest.New(tenantsPause, h.cosigned.Fresh)
	return h
}

// Checkpoint sends the log's signed size and hash, with any cosignatures that it has of those. With ?witnessed=true it asks for them first.
func (h *Handler) Checkpoint(c *call.Call) error {
	witnessed, err := c.Flag("witnessed")
	if err != nil {
		return err
	}
	if witnessed && len(h.Witnesses()) > 0 {
		round, err := h.freshRound(c)
		if err != nil {
			return err
		}
		c.W.Header().Set(api.HeaderWitnesses, strconv.Itoa(len(h.Witnesses())))
		return c.Send(http.StatusOK, plainText, round.checkpoint, round.cosignatures)
	}
	if !witnessed && len(h.Witnesses()) == 0 {
		c.W.Header().Set(api.HeaderWitnesses, "0")
	}
	if err := h.Results.AskHead(c.R.Context()); err != nil {
		return err
	}
	return h.sendFromLog(c, plainText, false, func(ctx context.Context) ([]byte, error) {
		signed, err := h.Log.Checkpoint(ctx, h.Results.Head())
		if round := h.cosigned.Cached(); bytes.Equal(signed, round.checkpoint) {
			signed = append(signed, round.cosignatures...)
		}
		return signed, err
	})
}

// Consistency sends the proof that one size of the log extends another.
func (h *Handler) Consistency(c *call.Call) error {
	from, badFrom := strconv.ParseUint(c.R.URL.Query().Get("from"), 10, 63)
	to, badTo := strconv.ParseUint(c.R.URL.Query().Get("to"), 10, 63)
	if badFrom != nil || badTo != nil || from > to {
		return problem.New(problem.Invalid, "from, to: must be two sizes of the log, the smaller first")
	}
	noHead := h.Results.Reach(c.R.Context(), to)
	if size := h.Results.Head(); to > size && noHead == nil {
		return problem.New(problem.Invalid, "to: the log has only %d entries", size)
	}
	return h.sendFromLog(c, plainText, h.Log.Cached(from) && h.Log.Cached(to), func(ctx context.Context) ([]byte, error) {
		// Only a quorum knows where the log ends. But a client needs this proof to believe a result, which is served without one.
		if noHead != nil && !h.hasSegment(ctx, to) {
			return nil, noHead
		}
		return h.Log.Consistency(ctx, from, to)
	})
}

// hasSegment waits only briefly, so that the caller can ask another gateway.
func (h *Handler) hasSegment(ctx context.Context, number uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return h.Log.Has(ctx, number)
}

// Inclusion sends the proof that the log holds a decided request, with the witnesses' cosignatures if those cover the request yet.
// With ?witnessed=true it asks the witnesses if need be, and refuses the call if none has cosigned.
func (h *Handler) Inclusion(c *call.Call, status store.Status) error {
	witnessed, err := c.Flag("witnessed")
	if err != nil {
		return err
	}
	if witnessed && len(h.Witnesses()) == 0 {
		return problem.New(problem.Invalid, "witnessed: the operator has added no witness")
	}
	if round := h.cosigned.Cached(); witnessed && (round.size < status.Segment || len(round.cosignatures) == 0) {
		if _, err := h.freshRound(c); err != nil {
			return err
		}
	}
	return h.sendFromLog(c, plainText, h.Log.Cached(status.Segment), func(ctx context.Context) ([]byte, error) {
		file, err := h.Log.Inclusion(ctx, status.Segment, status.Header.Key)
		if err != nil {
			return nil, err
		}
		switch dated, err := h.dated(ctx, file, status.Segment); {
		case dated != nil:
			return dated, nil
		case witnessed:
			return nil, cmp.Or[error](err, problem.New(problem.Unavailable, "no witness has cosigned this outcome yet; the operator's status says why"))
		}
		return file, nil // no result waits for a date
	})
}

// Loss sends the proof that the log holds the latest notice of a loss of segments.
func (h *Handler) Loss(c *call.Call) error {
	return h.sendFromLog(c, plainText, false, func(ctx context.Context) ([]byte, error) {
		ring, err := h.Keyring(ctx, store.LatestKeyring)
		if err != nil || ring.GivenUp.Notice.Number == 0 {
			return nil, cmp.Or[error](err, problem.New(problem.NotFound, "no segment has been given up"))
		}
		return h.Log.LossInclusion(ctx, ring.GivenUp.Notice.Number)
	})
}

// sendFromLog makes its answer with the tenant's lock, unless that will be quick. An old hash can
// take some tens of segments to compute.
func (h *Handler) sendFromLog(c *call.Call, contentType string, quick bool, answer func(context.Context) ([]byte, error)) error {
	ctx, cancel := c.StoreContext()
	defer cancel()
	var body []byte
	compute := func() (err error) {
		body, err = answer(ctx)
		return err
	}
	var err error
	if quick {
		err = compute()
	} else {
		err = h.hashing.Do(ctx, c.Tenant, compute)
	}
	if err != nil {
		return err
	}
	return c.Send(http.StatusOK, contentType, body)
}

// Follow keeps the log's hashes and its witnesses up to date until ctx ends. Otherwise the first caller in a
// month to want a checkpoint would have to wait for a month's segments to be read. It learns the hashes at once, since the first results need them.
func (h *Handler) Follow(ctx context.Context) {
	const period = 30 * time.Second
	for first := true; first || process.Sleep(ctx, period); first = false {
		step, cancel := context.WithTimeout(ctx, period)
		head, err := h.Head(step)
		if err == nil {
			h.Log.Checkpoint(step, head) // if it runs out of time, the next step continues
		}
		if !first && len(h.Witnesses()) > 0 {
			h.cosigned.Fresh(step) // whose failures the status shows
		}
		cancel()
	}
}
