package migrate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"reflect"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// mortal keeps models in memory. After so many writes it fails every call, as if its caller had been killed.
type mortal struct {
	store.Store
	files     map[store.ModelKey][]byte
	published []store.Digest
	active    store.Digest
	writes    int // that are left
}

func (s *mortal) write(change func()) error {
	if s.writes == 0 {
		return store.ErrUnavailable
	}
	s.writes--
	change()
	return nil
}

func (s *mortal) PutFile(_ context.Context, model store.Digest, name string, data []byte) error {
	return s.write(func() { s.files[store.ModelKey{Model: model, Name: name}] = data })
}

func (s *mortal) File(_ context.Context, model store.Digest, name string) ([]byte, error) {
	if data, ok := s.files[store.ModelKey{Model: model, Name: name}]; ok {
		return data, nil
	}
	return nil, store.ErrNotFound
}

func (s *mortal) Publish(_ context.Context, _ string, model store.Digest) error {
	return s.write(func() { s.published = append(s.published, model) })
}

func (s *mortal) Activate(_ context.Context, to store.Switch) error {
	return s.write(func() { s.active = to.Model })
}

func (s *mortal) Catalog(context.Context) (*store.Catalog, error) {
	return &store.Catalog{
		Published: map[string][]store.Digest{"fraud": slices.Clone(s.published)}, Active: map[string]store.Version{"fraud": {Model: s.active}},
	}, nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The first version was migrated once before, so its successor is of an earlier protocol too. Both have named columns.
func TestAMigrationMayBeKilledAtEveryWriteAndFollowAnother(t *testing.T) {
	onnx := synth.Generate(synth.Spec{Inputs: 2, Width: 2, Layers: 1, Outputs: 1})
	m := must(importer.Import(onnx))
	m.Inputs[0].Columns = []string{"amount", "age"}
	want := must(proof.Compile(t.Context(), m, []int{1}, nil)).Card()

	s := &mortal{files: map[store.ModelKey][]byte{}, writes: -1}
	for _, protocol := range []int{receipt.Protocol - 2, receipt.Protocol - 1} {
		card := bytes.Replace(want.Bytes(), fmt.Append(nil, `"protocol":`, receipt.Protocol), fmt.Append(nil, `"protocol":`, protocol), 1)
		s.active = sha256.Sum256(card)
		s.published = append(s.published, s.active)
		s.PutFile(t.Context(), s.active, store.CardFile, card)
		modelfile.Put(t.Context(), s, s.active, onnx, func(io.Writer) error { return nil })
	}
	s.PutFile(t.Context(), s.published[0], successorFile, s.published[1][:])
	old := slices.Clone(s.published)

	run := func(writes int) ([]Version, bool) {
		s.writes = writes
		run := &migration{stores: s, note: t.Logf}
		err := compileVersions(t.Context(), run)
		return run.report.Versions, err == nil && !slices.ContainsFunc(run.report.Versions, func(v Version) bool { return v.Err != nil })
	}
	// Each run gets one write further: through the successor's files, which are written together, and then from where the last one was.
	for _, writes := range []int{1, 2, 3, 4, 5, 6, 1, 2} {
		if _, done := run(writes); done || s.active != old[1] {
			t.Fatalf("a run that was killed after %d writes has finished", writes)
		}
	}
	first, done := run(1)
	if !done || s.active != want.Commitment() || !slices.Equal(s.published, append(old, s.active)) || len(first) != 2 {
		t.Fatalf("%x is active of %x, and the report is %+v", s.active, s.published, first)
	}
	if second, done := run(0); !done || !reflect.DeepEqual(first, second) {
		t.Errorf("a second run writes, or reports %+v after %+v", second, first)
	}
	must(s.File(t.Context(), s.active, store.NameFile("fraud")))
	files := modelfile.NewReader(s)
	manifest := must(proof.ParseManifest(must(s.File(t.Context(), s.active, store.ManifestFile))))
	must(proof.LoadProver(manifest, must(files.All(t.Context(), &must(files.Open(t.Context(), s.active)).Compiled))))
}
