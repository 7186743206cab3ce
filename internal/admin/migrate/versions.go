package migrate

// This file gives each version of an earlier protocol a successor: the same model, compiled for this release's protocol.
// A successor is stored unpublished, so that may be done while the earlier release serves.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/model"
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
	Format   store.Format
	// Failed counts the open requests and lines that this run has failed.
	Failed int
	// Tables is the version of an external database's tables.
	Tables int64
}

// A Version is one of an earlier protocol, under one of its names. It has either a successor or an error.
type Version struct {
	Name      string
	Old       receipt.Digest
	Successor *receipt.Card
	Err       error
	// Stranded says that it has no successor, and is active for some tenant, whose requests are then refused.
	Stranded bool
}

// errRetired is for a database that has gone back to before a migration. The bucket keeps the retirements that came after that.
var errRetired = errors.New("the version that took its place has been retired")

// namesAtOnce is how many names are worked on side by side, so that round trips between regions don't add up.
const namesAtOnce = 16

// findSuccessors fills in the report's versions, in the order of their names and then of their publication.
func findSuccessors(ctx context.Context, m *migration) error {
	catalog, err := patiently(ctx, m.stores.Catalog)
	if err != nil {
		return err
	}
	var all []Version
	for _, name := range slices.Sorted(maps.Keys(catalog.Published)) {
		for _, old := range catalog.Published[name] {
			if !catalog.Lives[old].IsRetired(name) {
				all = append(all, Version{Name: name, Old: old})
			}
		}
	}
	var finding errgroup.Group
	finding.SetLimit(namesAtOnce)
	for i := range all {
		finding.Go(func() error {
			v := &all[i]
			v.Successor, v.Err = m.successor(ctx, catalog, v.Name, v.Old)
			active := slices.Contains(catalog.Active.Names(v.Old), v.Name)
			if active && v.Err == nil && v.Successor.Commitment() != v.Old && catalog.Lives[v.Successor.Commitment()].IsRetired(v.Name) {
				v.Successor, v.Err = nil, errRetired
			}
			v.Stranded = active && v.Err != nil
			return nil
		})
	}
	finding.Wait()
	m.report.Versions = slices.DeleteFunc(all, func(v Version) bool { return v.Err == nil && v.Successor.Commitment() == v.Old })
	return nil
}

// successor returns the card of the version that stands for one in this release. That may be the version itself, or
// the last of a line of successors.
func (m *migration) successor(ctx context.Context, catalog *store.Catalog, name string, version receipt.Digest) (*receipt.Card, error) {
	card, err := m.readCard(ctx, version)
	if err != nil {
		return nil, err
	} else if card.Protocol >= receipt.Protocol {
		return card, card.Provable()
	}
	next, found, err := m.storedSuccessor(ctx, catalog, version)
	if !found && err == nil {
		m.compiling.Lock()
		if next, found, err = m.storedSuccessor(ctx, catalog, version); !found && err == nil { // another name may have the version too
			defer m.compiling.Unlock()
			m.note("compiling %s %v", name, version)
			return m.compile(ctx, card)
		}
		m.compiling.Unlock()
	}
	if err != nil {
		return nil, err
	}
	return m.successor(ctx, catalog, name, next)
}

func (m *migration) readFile(ctx context.Context, version store.Digest, name string) ([]byte, error) {
	return patiently(ctx, func(ctx context.Context) ([]byte, error) { return m.stores.File(ctx, version, name) })
}

func (m *migration) readCard(ctx context.Context, version receipt.Digest) (*receipt.Card, error) {
	data, err := m.readFile(ctx, version, store.CardFile)
	if err != nil {
		return nil, fmt.Errorf("its card: %w", err)
	}
	card, err := receipt.ParseCard(data)
	if err == nil && card.Commitment() != version {
		return nil, errors.New("its stored card has another hash")
	}
	return card, err
}

// storedSuccessor passes over a successor that was prepared, and has since lost a file.
func (m *migration) storedSuccessor(ctx context.Context, catalog *store.Catalog, version store.Digest) (next store.Digest, found bool, _ error) {
	data, err := m.readFile(ctx, version, successorFile)
	if errors.Is(err, store.ErrNotFound) || err == nil && len(data) != len(next) {
		return next, false, nil
	} else if err != nil {
		return next, false, err
	}
	if next = store.Digest(data); catalog.NamesOf(next) != nil {
		return next, true, nil
	}
	found, err = patiently(ctx, func(ctx context.Context) (bool, error) { return m.stores.HasFiles(ctx, next, catalog.Lives[next]) })
	return next, found, err
}

// compile makes and stores a version's successor. As in publishing, a trial batch must be proved first.
func (m *migration) compile(ctx context.Context, old *receipt.Card) (*receipt.Card, error) {
	onnx, compiled, err := m.readWeights(ctx, old.Commitment())
	if err != nil {
		return nil, fmt.Errorf("its weights: %w", err)
	}
	same, err := m.modelOf(old, onnx, compiled)
	if err != nil {
		return nil, err
	}
	cuts := proof.Cuts(old.Slices)
	if Exact(old) && old.Slices >= 4 { // earlier protocols gave a model of fewer slices one cut, with or without --exact
		cuts = []int{old.Slices}
	}
	manifest, err := m.Compile(ctx, same, cuts)
	if err != nil {
		return nil, err
	}
	prover, err := proof.NewProver(manifest, same)
	if err != nil {
		return nil, err
	}
	card, class := manifest.Card(), manifest.Cheapest(1)
	trial := &receipt.Batch{Rows: class.Rows, Slices: class.Cut(), Entries: []receipt.Entry{{Tenant: "trial", ID: "0"}}}
	if err := prover.ProveBatch(ctx, trial, []receipt.Claim{card.Padding(class.Length)}, nil); err != nil {
		return nil, fmt.Errorf("its trial batch: %w", err)
	}
	if m.Prepare && old.Format == 1 { // Release 0.1.0 has no keys for the weights, so only Compile keeps this work.
		return card, nil
	}

	commitment := card.Commitment()
	if err := modelfile.PutFrom(ctx, m.stores, commitment, onnx, same.Encode); err != nil {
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

// modelOf returns the model that the provers of a version ran, so its successor gives the same scores however this release would
// read the ONNX file. Only release 0.1.0 stored no compiled model.
func (m *migration) modelOf(old *receipt.Card, onnx, compiled *io.SectionReader) (*model.Model, error) {
	if old.Format > 1 {
		same, err := model.Load(compiled, old.Graph, model.NewShelf(model.HeldBytes))
		if errors.Is(err, model.ErrOtherModel) {
			return nil, errors.New("its stored model is not the one that its card names")
		} else if err == nil {
			same.Inputs, same.Outputs, same.Importer, same.Parameters = old.Inputs, old.Outputs, old.Importer, old.Parameters
		}
		return same, err
	}
	imported, err := importer.ImportFile(onnx, importer.Options{})
	if errors.Is(err, importer.ErrUnfit) { // The old version is no better, and its name must go on serving.
		m.note("warning: replace the version %v, since %v", old.Commitment(), err)
	} else if err != nil {
		return nil, err
	}
	return imported, receipt.NameColumns(imported.Inputs, receipt.ColumnNames(old.Inputs))
}

func (m *migration) readWeights(ctx context.Context, version receipt.Digest) (onnx, compiled *io.SectionReader, _ error) {
	files := modelfile.NewReader(m.stores) // which bounds the time for each piece
	list, err := patiently(ctx, func(ctx context.Context) (*modelfile.List, error) { return files.Open(ctx, version) })
	if err != nil {
		return nil, nil, err
	}
	return files.Section(ctx, &list.File), files.Section(ctx, &list.Compiled), nil
}

// dropUnneededSuccessors deletes the weights that were prepared for a version which has been retired since.
func dropUnneededSuccessors(ctx context.Context, m *migration) error {
	catalog, err := patiently(ctx, m.stores.Catalog)
	if err != nil {
		return err
	}
	dropping, ctx := errgroup.WithContext(ctx)
	dropping.SetLimit(namesAtOnce)
	for version, life := range catalog.Lives {
		if life.Gone() {
			dropping.Go(func() error { return m.dropSuccessor(ctx, catalog, version) })
		}
	}
	return dropping.Wait()
}

func (m *migration) dropSuccessor(ctx context.Context, catalog *store.Catalog, version store.Digest) error {
	next, found, err := m.storedSuccessor(ctx, catalog, version)
	if life := catalog.Lives[next]; found && catalog.NamesOf(next) == nil && !life.Gone() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return m.stores.ChangeLife(ctx, store.LifeChange{Model: next, Next: catalog.NextLife(next, "", true)})
	}
	return err
}

// Exact reports whether a version has only its finest cut, as the flag --exact makes it.
func Exact(card *receipt.Card) bool { return card.Classes[0].Slices == card.Slices }
