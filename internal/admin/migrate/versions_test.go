package migrate

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// mortal keeps models in memory. After so many writes it fails every call, as if its caller had been killed.
type mortal struct {
	storage
	mu        sync.Mutex
	files     map[store.ModelKey][]byte // and the cached values
	published []store.Digest
	active    store.Active
	made      map[store.Digest]bool // the switches
	writes    int                   // that are left
}

func (s *mortal) write(change func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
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
	s.mu.Lock()
	defer s.mu.Unlock()
	if data, ok := s.files[store.ModelKey{Model: model, Name: name}]; ok {
		return data, nil
	}
	return nil, store.ErrNotFound
}

func (s *mortal) PutCached(ctx context.Context, model store.Digest, name string, data []byte) error {
	return s.PutFile(ctx, model, name, data)
}

func (s *mortal) Cached(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	return s.File(ctx, model, name)
}

func (s *mortal) HasFiles(ctx context.Context, model store.Digest, _ store.Life) (bool, error) {
	return len(modelfile.Unreadable(ctx, s, model, time.Minute)) == 0, nil
}

func (s *mortal) Publish(_ context.Context, _ string, model store.Digest) error {
	return s.write(func() {
		if !slices.Contains(s.published, model) {
			s.published = append(s.published, model)
		}
	})
}

func (s *mortal) Activate(_ context.Context, to store.Switch) error {
	if s.made[to.ID()] {
		return nil
	} else if to.After != s.active.Last(to.Name) || !slices.Contains(s.published, to.Model) {
		return store.ErrSwitched
	}
	return s.write(func() { s.made[to.ID()] = true; s.active.Apply(to, to.After+1) })
}

func (s *mortal) Catalog(context.Context) (*store.Catalog, error) {
	return &store.Catalog{Published: map[string][]store.Digest{"fraud": slices.Clone(s.published)}, Active: maps.Clone(s.active)}, nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func compile(ctx context.Context, m *model.Model, cuts []int) (*proof.Manifest, error) {
	return proof.Compile(ctx, m, cuts, nil)
}

// publishOld stores a model with named columns as some earlier protocols did. It returns their versions, and then this protocol's.
func (s *mortal) publishOld(t *testing.T, seed uint64, protocols ...int) (versions []store.Digest) {
	onnx := synth.Generate(synth.Spec{Inputs: 2, Width: 2, Layers: 1, Outputs: 1, Seed: seed})
	m := must(importer.Import(onnx))
	m.Inputs[0].Columns = []string{"amount", "age"}
	now := must(compile(t.Context(), m, []int{1})).Card()
	for _, protocol := range protocols {
		card := bytes.Replace(now.Bytes(), fmt.Append(nil, `"protocol":`, receipt.Protocol), fmt.Append(nil, `"protocol":`, protocol), 1)
		version := sha256.Sum256(card)
		s.published, versions = append(s.published, version), append(versions, version)
		s.PutFile(t.Context(), version, store.CardFile, card)
		modelfile.Put(t.Context(), s, version, []byte("which no importer may need to read"), m.Encode)
	}
	return append(versions, now.Commitment())
}

// The first version was migrated once before, so its successor is of an earlier protocol too.
func TestAMigrationMayBeKilledAtEveryWriteAndFollowAnother(t *testing.T) {
	old := &mortal{files: map[store.ModelKey][]byte{}, active: store.Active{}, writes: -1}
	main, canary := old.publishOld(t, 1, receipt.Protocol-2, receipt.Protocol-1), old.publishOld(t, 2, receipt.Protocol-1)
	old.PutFile(t.Context(), main[0], successorFile, main[1][:])
	old.active.Apply(store.Switch{Name: "fraud", Model: main[1], Target: time.Second}, 1)
	old.active.Apply(store.Switch{Name: "fraud", Model: canary[0], Tenants: []string{"alice", "bob"}}, 2)
	old.active.Apply(store.Switch{Name: "fraud", Model: main[0], Tenants: []string{"carol"}, Target: time.Minute}, 3)
	want := map[string]store.Version{
		"": {Model: main[2], Target: time.Second}, "alice": {Model: canary[1]}, "bob": {Model: canary[1]}, "carol": {Model: main[2], Target: time.Minute},
	}

	kept := map[store.Digest]*proof.Manifest{}
	options := Options{Compile: func(ctx context.Context, m *model.Model, cuts []int) (*proof.Manifest, error) {
		if kept[m.Digest()] == nil {
			kept[m.Digest()] = must(compile(ctx, m, cuts))
		}
		return kept[m.Digest()], nil
	}}
	for writes, finished := 0, false; !finished; writes++ {
		s := &mortal{files: maps.Clone(old.files), published: slices.Clone(old.published), active: maps.Clone(old.active), made: map[store.Digest]bool{}}
		run := func(writes int) ([]Version, bool) {
			s.writes = writes
			m := &migration{Options: options, stores: s, storage: s, note: func(string, ...any) {}}
			err := cmp.Or(findSuccessors(t.Context(), m), m.switchAll(t.Context()))
			return m.report.Versions, err == nil && !slices.ContainsFunc(m.report.Versions, func(v Version) bool { return v.Err != nil })
		}
		_, finished = run(writes)
		first, done := run(-1)
		if !done || len(first) != 3 || !slices.Equal(s.published[3:], []store.Digest{main[2], canary[1]}) {
			t.Fatalf("killed after %d writes, it has published %x, and reports %+v", writes, s.published, first)
		}
		for tenant, version := range want {
			if got := s.active.For("fraud", tenant); got.Model != version.Model || got.Target != version.Target {
				t.Fatalf("killed after %d writes, it gives %q %+v", writes, tenant, got)
			}
		}
		if second, done := run(0); !done || text(first) != text(second) {
			t.Fatalf("a second run writes, or reports %+v after %+v", second, first)
		}
		must(s.File(t.Context(), main[2], store.NameFile("fraud")))
		files := modelfile.NewReader(s)
		manifest := must(proof.ParseManifest(must(s.File(t.Context(), main[2], store.ManifestFile))))
		must(proof.LoadProver(manifest, files.Section(t.Context(), &must(files.Open(t.Context(), main[2])).Compiled), model.NewShelf(0)))
	}
}

// retiring has a version retired, as a go-on from a dump of before the migration may find it.
type retiring struct {
	*mortal
	version store.Digest
}

func (s retiring) Catalog(ctx context.Context) (*store.Catalog, error) {
	c, err := s.mortal.Catalog(ctx)
	c.Lives = map[store.Digest]store.Life{s.version: {Serial: 1, Floor: 1, Retired: []string{"fraud"}}}
	return c, err
}

func TestARetiredSuccessorIsNotActivated(t *testing.T) {
	s := &mortal{files: map[store.ModelKey][]byte{}, active: store.Active{}, made: map[store.Digest]bool{}, writes: -1}
	versions := s.publishOld(t, 1, receipt.Protocol-1, receipt.Protocol)
	s.PutFile(t.Context(), versions[0], successorFile, versions[1][:])
	s.active.Apply(store.Switch{Name: "fraud", Model: versions[0]}, 1)
	m := &migration{stores: retiring{s, versions[1]}, storage: s}
	if err := cmp.Or(findSuccessors(t.Context(), m), m.switchAll(t.Context())); err != nil || !m.report.Versions[0].Stranded || s.active["fraud"].Model != versions[0] {
		t.Errorf("it reports %+v: %v", m.report, err)
	}
}

func text(versions []Version) (all string) {
	for _, v := range versions {
		all += fmt.Sprintln(v.Name, v.Old, v.Successor.Commitment())
	}
	return all
}
