package core

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// Pins are what a caller asks of a version, besides its request's commitments. They bind a known ID too.
type Pins struct {
	Version string   // its commitment, or empty for any
	Outputs []string // the names of some that it must have
}

// check refuses a version that is active, or about to be given to a new request.
func (p Pins) check(card *receipt.Card) *problem.Problem {
	if !p.allow(card) {
		return problem.New(problem.NotFound, "version: the active one is %v", card.Commitment())
	}
	for _, name := range p.Outputs {
		if !slices.ContainsFunc(card.Outputs, func(p receipt.Port) bool { return p.Name == name }) {
			return problem.New(problem.Invalid, "outputs: the model has none named %q", name)
		}
	}
	return nil
}

func (p Pins) allow(card *receipt.Card) bool {
	return p.Version == "" || p.Version == card.Commitment().String()
}

// checkAccepted holds the pins to the version that a request has. For a known ID that may not be the active one.
func (co *Core) checkAccepted(c *caller.Caller, pins Pins, header store.Header) error {
	ctx, cancel := c.StoreContext()
	defer cancel()
	card, err := co.intake.Catalog.Card(ctx, header.Model)
	if err != nil {
		return err
	}
	if !pins.allow(card) {
		return problem.New(problem.Conflict, "version: that ID was accepted for %v; the first request stands", card.Commitment())
	}
	if p := pins.check(card); p != nil {
		return p
	}
	return nil
}

// ActiveCard returns the card of a name's active version, if the caller may use that and it meets the pins.
func (co *Core) ActiveCard(c *caller.Caller, name string, pins Pins) (*receipt.Card, error) {
	if err := c.Admit(0, 0); err != nil {
		return nil, err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	catalog, err := co.intake.Catalog.Fresh(ctx)
	if err != nil {
		return nil, err
	}
	version := catalog.Active.For(name, c.Tenant)
	if version == (store.Version{}) || !co.intake.Limits(c.Tenant).Allow(name) {
		return nil, intake.NoModel(name)
	}
	card, err := co.intake.Catalog.Card(ctx, version.Model)
	if err != nil {
		return nil, err
	}
	if p := pins.check(card); p != nil {
		return nil, p
	}
	return card, nil
}
