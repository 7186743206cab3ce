package migrate

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// filesAtOnce bounds the memory for outlines, which hold all of a model's trees.
const filesAtOnce = 4

// noteCodes gives each version that takes categories' codes the note that publishing now stores. It passes over a file that can't be read.
func noteCodes(ctx context.Context, m *migration) error {
	catalog, err := patiently(ctx, m.stores.Catalog)
	if err != nil {
		return err
	}
	var noting errgroup.Group
	noting.SetLimit(filesAtOnce)
	seen := map[store.Digest]bool{}
	for _, versions := range catalog.Published {
		for _, version := range versions {
			if !seen[version] && !catalog.Lives[version].Gone() {
				seen[version] = true
				noting.Go(func() error { return m.noteCodesOf(ctx, version) })
			}
		}
	}
	return noting.Wait()
}

func (m *migration) noteCodesOf(ctx context.Context, version store.Digest) error {
	file, _, err := m.readWeights(ctx, version)
	if err != nil {
		return nil
	}
	if _, _, found := importer.FirstCode(file, importer.Options{}); !found {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return modelfile.NoteCodes(ctx, m.stores, version)
}
