package migrate

// This file gives each version of an earlier protocol a successor: the same ONNX file, compiled by this release.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// successorFile is one of an old version's files. It has the successor's commitment, and is written after the successor's own files.
const successorFile = "successor"

// A Report says what has become of the versions that this release can't prove, in this run or an earlier one.
type Report struct {
	Versions []Version
	// Tables is the version of an external database's tables.
	Tables int64
}

// A Version is one of an earlier protocol, under one of its names. It has either a successor or an error.
type Version struct {
	Name      string
	Old       receipt.Digest
	Successor *receipt.Card
	Err       error
	// Stranded says that it is still the active version, so the name takes no requests.
	Stranded bool
}

// compileVersions publishes the successors under the same names and in the same order, and activates those of the active versions.
func compileVersions(ctx context.Context, m *migration) error {
	listing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	catalog, err := m.stores.Catalog(listing)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(catalog.Published)) {
		for _, old := range catalog.Published[name] {
			if catalog.Lives[old].IsRetired(name) {
				continue
			}
			card, err := m.successor(ctx, name, old)
			if err == nil && card.Commitment() == old {
				continue
			}
			active := catalog.Active[name].Model == old
			m.report.Versions = append(m.report.Versions, Version{name, old, card, err, err != nil && active})
			if err == nil {
				if err := m.list(ctx, name, card.Commitment(), catalog, active); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (m *migration) list(ctx context.Context, name string, version store.Digest, catalog *store.Catalog, activate bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if !slices.Contains(catalog.Published[name], version) {
		if err := m.stores.PutFile(ctx, version, store.NameFile(name), []byte(name)); err != nil {
			return err
		}
		if err := m.stores.Publish(ctx, name, version); err != nil {
			return err
		}
	}
	if !activate {
		return nil
	}
	return m.stores.Activate(ctx, store.Switch{Name: name, Model: version, After: catalog.Active.Last(name), Nonce: rand.Text()})
}

// successor returns the card of the version that stands for one in this release. That may be the version itself, or
// the last of a line of successors.
func (m *migration) successor(ctx context.Context, name string, version receipt.Digest) (*receipt.Card, error) {
	reading, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	data, err := m.stores.File(reading, version, store.CardFile)
	if err != nil {
		return nil, fmt.Errorf("its card: %w", err)
	}
	card, err := receipt.ParseCard(data)
	switch {
	case err != nil:
		return nil, err
	case card.Commitment() != version:
		return nil, errors.New("its stored card has another hash")
	case card.Protocol >= receipt.Protocol:
		return card, card.Provable()
	}
	next, err := m.stores.File(reading, version, successorFile)
	switch {
	case err == nil && len(next) == len(version):
		return m.successor(ctx, name, receipt.Digest(next))
	case err != nil && !errors.Is(err, store.ErrNotFound):
		return nil, err
	}
	m.note("compiling %s %v", name, version)
	return m.compile(ctx, card)
}

// compile makes and stores a version's successor. As in publishing, a trial batch must be proved first.
func (m *migration) compile(ctx context.Context, old *receipt.Card) (*receipt.Card, error) {
	onnx, err := m.readONNX(ctx, old.Commitment())
	if err != nil {
		return nil, fmt.Errorf("its ONNX file: %w", err)
	}
	imported, err := importer.Import(onnx)
	if errors.Is(err, importer.ErrUnfit) { // The old version is no better, and its name must go on serving.
		m.note("warning: replace the version %v, since %v", old.Commitment(), err)
	} else if err != nil {
		return nil, err
	}
	if err := receipt.NameColumns(imported.Inputs, receipt.ColumnNames(old.Inputs)); err != nil {
		return nil, err
	}
	cuts := proof.Cuts(old.Slices)
	if Exact(old) {
		cuts = []int{old.Slices}
	}
	manifest, err := proof.Compile(ctx, imported, cuts, nil)
	if err != nil {
		return nil, err
	}
	prover, err := proof.NewProver(manifest, imported)
	if err != nil {
		return nil, err
	}
	card, class := manifest.Card(), manifest.Cheapest(1)
	trial := &receipt.Batch{Rows: class.Rows, Slices: class.Slices, Entries: []receipt.Entry{{Tenant: "trial", ID: "0"}}}
	if err := prover.ProveBatch(ctx, trial, []receipt.Claim{{Codes: make([]byte, receipt.Width(card.Inputs))}}, nil); err != nil {
		return nil, fmt.Errorf("its trial batch: %w", err)
	}

	commitment := card.Commitment()
	if err := modelfile.Put(ctx, m.stores, commitment, onnx, imported.Encode); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = errors.Join(
		m.stores.PutFile(ctx, commitment, store.ManifestFile, manifest.Bytes()),
		m.stores.PutFile(ctx, commitment, store.CardFile, card.Bytes()))
	if err != nil {
		return nil, err
	}
	return card, m.stores.PutFile(ctx, old.Commitment(), successorFile, commitment[:])
}

func (m *migration) readONNX(ctx context.Context, version receipt.Digest) ([]byte, error) {
	files := modelfile.NewReader(m.stores) // which bounds the time for each piece
	listing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	list, err := files.Open(listing, version)
	if err != nil {
		return nil, err
	}
	return files.All(ctx, &list.File)
}

// Exact reports whether a version has only its finest cut, as the flag --exact makes it.
func Exact(card *receipt.Card) bool { return card.Classes[0].Slices == card.Slices }
