package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/importer"
	"github.com/sliceproof/sliceproof/internal/importer/synth"
	"github.com/sliceproof/sliceproof/internal/load"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/receipt"
)

// stock makes sure that a cluster serves each of the listings, and returns them as a load takes them. It leaves a name
// alone if that has an active version, so a second run starts at once. The load would find another model's scores wrong.
func (f modelFile) stock(ctx context.Context, con *console, admin *client.Client, listings []synth.Listing) ([]load.Model, error) {
	published, err := admin.Models(ctx)
	if err != nil {
		return nil, clientError(err)
	}
	var models []load.Model
	for _, l := range listings {
		file := l.Generate()
		m, err := importer.Import(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", l.Name, err)
		}
		var active receipt.Digest
		if i := slices.IndexFunc(published, func(m client.Model) bool { return m.Name == l.Name && m.Active != nil }); i >= 0 {
			active = *published[i].Active
		} else {
			con.note("publishing %s, %d of %d", l.Name, len(models)+1, len(listings))
			f.File = l.Name
			card, err := f.publish(ctx, con, admin, l.Name, file, m)
			if err == nil {
				active = card.Commitment()
				err = admin.Activate(ctx, l.Name, active)
			}
			if err != nil {
				return nil, clientError(err)
			}
		}
		models = append(models, load.Model{Name: l.Name, Share: l.Share, Group: l.Group, Versions: map[receipt.Digest]*model.Model{active: m}})
	}
	return models, nil
}
