package models

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

var errOvertaken = problem.New(problem.Unavailable, "that version was published or retired meanwhile; send it again")

// Retire keeps a name from activating a version again. The weights are deleted unless another name has them.
func (h *Handler) Retire(c *call.Call) error {
	name, err := modelName(c)
	if err != nil {
		return err
	}
	commitment, err := receipt.ParseDigest(c.R.PathValue("commitment"))
	if err != nil {
		return problem.New(problem.Invalid, "commitment: %v", err)
	}
	seen, err := h.begin(c, name)
	if err != nil {
		return err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	// Only the stores refuse, since they record that. Another gateway may have a copy of this call.
	fresh := seen.catalog
	next := fresh.NextLife(commitment, name, true)
	err = h.changeLife(ctx, store.LifeChange{Model: commitment, Next: next, Name: name, Nonce: c.ChangeID()})
	if errors.Is(err, store.ErrNotFound) {
		return problem.New(problem.NotFound, "%v is not a published version of %q", commitment, name)
	} else if errors.Is(err, store.ErrInUse) {
		why := "has open requests or jobs; try again once they have ended"
		if slices.Contains(fresh.Active.Names(commitment), name) {
			why = "is active, for all tenants or as a canary; activate another first"
		}
		return problem.New(problem.Conflict, "not retired: %v %s", commitment, why).WithCode("version_in_use")
	} else if err != nil {
		return err
	}
	h.Log.Info("retired", "model", name, "commitment", commitment, "deleted", next.Gone())
	return c.SendJSON(http.StatusOK, api.Retirement{Name: name, Commitment: commitment, WeightsDeleted: next.Gone()})
}

func (h *Handler) changeLife(ctx context.Context, change store.LifeChange) error {
	err := h.Stores.ChangeLife(ctx, change)
	if errors.Is(err, store.ErrSwitched) {
		return errOvertaken
	}
	return err
}

// revive ends a publication, by undoing any retirement from before it. seen is the model's life as it was then.
func (h *Handler) revive(ctx context.Context, name string, model store.Digest, seen store.Life) error {
	fresh, err := h.Catalog.Fresh(ctx)
	switch {
	case err != nil:
		return err
	case fresh.Lives[model].Floor != seen.Floor, fresh.Lives[model].IsRetired(name) && fresh.Lives[model].Serial != seen.Serial:
		return errOvertaken
	case fresh.Lives[model].IsRetired(name):
		return h.changeLife(ctx, store.LifeChange{Model: model, Next: fresh.NextLife(model, name, false)})
	}
	return nil
}
