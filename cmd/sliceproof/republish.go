package main

// This file says which version a file stands for. This release reads a few files otherwise than 0.2.0 did, and refuses some
// others. Publishing one of those again must still mend its version, or bring that back from retirement.

import (
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/importer"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/proof"
)

// versions returns the one to publish, and then any other of the same file that is only to be mended.
// They are compiled here, so that the publisher need not trust a gateway for a commitment.
func (c *publishCmd) versions(ctx context.Context, con *console, admin *client.Client, file []byte) ([]*proof.Manifest, error) {
	m, unfit := importer.Import(file)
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
		con.note("warning: replace this version of release 0.2.0, since %s would be refused as a new one: %v", c.File, refusal)
		return []*proof.Manifest{earlier}, nil
	}
	if err := c.check(con, m, unfit); err != nil {
		return nil, err
	}
	latest, err := c.latest(ctx, con, admin, m, len(file))
	switch {
	case err != nil:
		return nil, err
	case earlier != nil && !hasHad(listed, latest):
		con.note("warning: this is the version that release 0.2.0 made of %s. This release reads it more exactly: --corrected publishes that, with another commitment", c.File)
		return []*proof.Manifest{earlier}, nil
	case earlier != nil && slices.Contains(listed.Versions, earlier.Card().Commitment()):
		return []*proof.Manifest{latest, earlier}, nil
	}
	return []*proof.Manifest{latest}, nil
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
func (c *publishCmd) earlier(ctx context.Context, con *console, file []byte, listed client.Model) (*proof.Manifest, error) {
	m, err := importer.ImportEarlier(file, importer.MostKept(len(file)))
	if err != nil || c.deal(m.Inputs, true) != nil {
		return nil, nil
	}
	manifest, _, err := c.manifest(ctx, con, m)
	if err != nil || !hasHad(listed, manifest) {
		return nil, ctx.Err() // What can't be compiled was never published.
	}
	return manifest, nil
}

func hasHad(listed client.Model, m *proof.Manifest) bool {
	return slices.Contains(slices.Concat(listed.Versions, listed.Retired), m.Card().Commitment())
}
