package main

// This file says which version a file stands for. This release reads a few files otherwise than 0.2.0 did, and refuses some
// others. Publishing one of those again must still mend its version, or bring that back from retirement.

import (
	"context"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
)

// versions returns the one to publish, and then any other of the same file that is only to be mended.
// They are compiled here, so that the publisher need not trust a gateway for a commitment.
func (c *publishCmd) versions(ctx context.Context, con *console, admin *client.Client, file onnx.File) ([]*proof.Manifest, error) {
	m, unfit := importFile(file, false)
	refusal := unfit
	if refusal == nil {
		refusal = c.nameColumns(m.Inputs)
	}
	var listed client.Model
	var earlier *proof.Manifest
	if !c.Corrected && (refusal != nil || m.Importer > importer.Version) {
		models, err := admin.Models(ctx)
		if err != nil && refusal == nil {
			return nil, clientError(err)
		}
		if i := slices.IndexFunc(models, func(m client.Model) bool { return m.Name == c.Name }); i >= 0 {
			listed = models[i]
			if earlier, err = c.earlier(ctx, con, file, listed); err != nil {
				return nil, err
			}
		}
	}
	if earlier != nil && refusal != nil {
		c.warning = fmt.Sprintf("replace this version of release 0.2.0, since %s would be refused as a new one: %v", c.File, refusal)
		return []*proof.Manifest{earlier}, nil
	}
	if err := c.check(con, m, unfit); err != nil {
		return nil, err
	}
	latest, err := c.latest(ctx, con, admin, m, int(file.Size()))
	if err != nil || earlier == nil {
		return []*proof.Manifest{latest}, err
	}
	// The same command made the earlier version, and tenants have pinned that. Only --corrected ever made the other.
	bothRetired := standing(listed, earlier) == retired && standing(listed, latest) == retired
	first, other := latest, earlier
	if standing(listed, earlier) > standing(listed, latest) || bothRetired {
		first, other = earlier, latest
		c.warning = fmt.Sprintf("this is the version that release 0.2.0 made of %s. This release reads it more exactly: --corrected publishes that, with another commitment", c.File)
	}
	if standing(listed, other) >= live {
		return []*proof.Manifest{first, other}, nil
	}
	return []*proof.Manifest{first}, nil
}

func (c *publishCmd) latest(ctx context.Context, con *console, admin *client.Client, m *model.Model, fileBytes int) (*proof.Manifest, error) {
	con.note("the %s; model inspect lists them", describeCard(slices.Concat(m.Inputs, m.Outputs)))
	// Check that the cluster answers, and could take the file, before spending minutes on compiling.
	if err := admin.CheckRoom(ctx, fileBytes); err != nil {
		return nil, clientError(err)
	}
	manifest, _, err := c.manifest(ctx, con, m)
	return manifest, err
}

// earlier returns nil unless the name has had the version that release 0.2.0 made of the file.
func (c *publishCmd) earlier(ctx context.Context, con *console, file onnx.File, listed client.Model) (*proof.Manifest, error) {
	m, err := importFile(file, true)
	if err != nil || c.deal(m.Inputs, true) != nil {
		return nil, nil
	}
	manifest, _, err := c.manifest(ctx, con, m)
	if err != nil || standing(listed, manifest) == never {
		return nil, ctx.Err() // What can't be compiled was never published.
	}
	return manifest, nil
}

// A file stands for whichever of its versions has the higher standing, so that publishing it again switches nobody.
const (
	never = iota
	retired
	live
	active
)

func standing(listed client.Model, m *proof.Manifest) int {
	switch version := m.Card().Commitment(); {
	case listed.Active != nil && *listed.Active == version:
		return active
	case slices.Contains(listed.Versions, version):
		return live
	case slices.Contains(listed.Retired, version):
		return retired
	}
	return never
}
