package migrate

import (
	"context"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

// warnOfEarlierPreparations names the active versions whose files have an earlier prepare's faults. Nothing but preparing again can mend those.
// It passes over a file that can't be read.
func warnOfEarlierPreparations(ctx context.Context, m *migration) error {
	catalog, err := patiently(ctx, m.stores.Catalog)
	if err != nil {
		return err
	}
	active := map[receipt.Digest]bool{}
	for _, version := range catalog.Active {
		active[version.Model] = true
	}
	versions := slices.SortedFunc(maps.Keys(active), func(a, b receipt.Digest) int { return slices.Compare(a[:], b[:]) })
	warnings := make([]error, len(versions))
	var reading errgroup.Group
	reading.SetLimit(namesAtOnce)
	for i, version := range versions {
		reading.Go(func() error {
			if file, _, err := m.readWeights(ctx, version); err == nil {
				warnings[i] = onnx.CheckPreparer(file)
			}
			return nil
		})
	}
	reading.Wait()
	for i, version := range versions {
		if warnings[i] != nil {
			m.note("warning: %s %v: %v", strings.Join(catalog.Active.Names(version), ", "), version, warnings[i])
		}
	}
	return nil
}
