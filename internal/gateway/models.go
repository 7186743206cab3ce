package gateway

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

func (g *gateway) getModels(c *call) error {
	ctx, cancel := c.storeContext()
	defer cancel()
	catalog, err := g.catalog.Fresh(ctx)
	if err != nil {
		return err
	}
	limits := g.tokens.Limits(c.tenant)
	models := slices.DeleteFunc(listModels(catalog), func(m api.Model) bool { return !limits.Allow(m.Name) })
	answer := map[string]any{"models": models}
	if limits.Serial > 0 {
		answer["limits"] = limits
	}
	return c.sendJSON(http.StatusOK, answer)
}

func listModels(catalog *store.Catalog) []api.Model {
	models := []api.Model{}
	if catalog == nil {
		return models
	}
	for _, name := range slices.Sorted(maps.Keys(catalog.Published)) {
		m := api.Model{Name: name}
		for _, version := range catalog.Published[name] {
			m.Versions = append(m.Versions, version)
		}
		if active, ok := catalog.Active[name]; ok {
			m.Active = new(receipt.Digest(active.Model))
		}
		models = append(models, m)
	}
	return models
}

func (g *gateway) getCard(c *call) error {
	errNoVersion := problem.New(http.StatusNotFound, "no published version that you may use has that commitment")
	commitment, err := receipt.ParseDigest(c.r.PathValue("commitment"))
	if err != nil {
		return errNoVersion
	}
	ctx, cancel := c.storeContext()
	defer cancel()
	if published, err := g.catalog.Published(ctx, commitment, g.tokens.Limits(c.tenant).Allow); err != nil {
		return err
	} else if !published {
		return errNoVersion
	}
	card, err := g.catalog.Card(ctx, commitment)
	if err != nil {
		return err
	}
	c.send(http.StatusOK, "application/json", card.Bytes())
	return nil
}

// modelName is the name in the path. Names follow the rule for IDs.
func (c *call) modelName() (string, error) {
	name := c.r.PathValue("name")
	if receipt.CheckID(name) != nil {
		return "", problem.New(http.StatusBadRequest, "name: must be "+receipt.IDRule)
	}
	return name, nil
}

func (g *gateway) activate(c *call) error {
	name, err := c.modelName()
	if err != nil {
		return err
	}
	body, err := c.readBody(quota.Brief)
	if err != nil {
		return err
	}
	var v api.Version
	if err := json.Unmarshal(body, &v); err != nil {
		return problem.New(http.StatusBadRequest, "body: %v", err)
	}
	ctx, cancel := c.storeContext()
	defer cancel()
	if err := g.stores.Activate(ctx, name, v.Commitment, cmp.Or(v.Nonce, rand.Text())); errors.Is(err, store.ErrNotFound) {
		return problem.New(http.StatusNotFound, "%v is not a published version of %q", v.Commitment, name)
	} else if err != nil {
		return err
	}
	g.log.Info("activated", "model", name, "commitment", v.Commitment)
	return c.sendJSON(http.StatusOK, api.Version{Name: name, Commitment: v.Commitment})
}
