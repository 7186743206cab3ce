package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/tool/load"
	"github.com/sliceproof/sliceproof/receipt"
)

// A shelf publishes the models of a load.
type shelf struct {
	modelFile // says how they are cut
	con       *console
	admin     *client.Client
	program   *program  // compiles and publishes them, unless it is nil
	next      []edition // are to be rolled out
	// targets has the target latency of each group of listings that has its own.
	targets map[string]time.Duration
}

// An edition is one version of a listing.
type edition struct {
	name  string
	group string
	onnx  []byte
	model *model.Model
	// These are set once it is compiled. Another program keeps its manifest to itself.
	commitment receipt.Digest
	manifest   *proof.Manifest
}

// stock makes each listing's first version the active one, and returns the listings as a load takes them.
// It also compiles new versions of the first few, for rollouts.
func (s *shelf) stock(ctx context.Context, listings []synth.Listing, rollouts int) ([]load.Model, error) {
	published, err := s.admin.Models(ctx)
	if err != nil {
		return nil, clientError(err)
	}
	s.con.noteIfSlow()
	bar, done := s.con.bar("publishing"), atomic.Int64{}
	defer bar.Close()
	models := make([]load.Model, len(listings))
	s.next = make([]edition, rollouts)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + min(3, runtime.GOMAXPROCS(0)/4))
	for i, l := range listings {
		models[i] = load.Model{Name: l.Name, Share: l.Share, Group: l.Group, Beside: l.Group == besideGroup, Versions: map[receipt.Digest]*model.Model{}}
		group.Go(func() error {
			err := s.first(ctx, l, published, models[i].Versions)
			if err == nil && i < rollouts {
				s.next[i], err = s.successor(ctx, l, models[i].Versions)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", l.Name, err)
			}
			bar.Set(int(done.Add(1)), len(listings))
			return nil
		})
	}
	return models, clientError(group.Wait())
}

// first publishes nothing under a name that has a version, so a second run starts at once. The load would find
// another model's scores wrong.
func (s *shelf) first(ctx context.Context, l synth.Listing, published []client.Model, versions map[receipt.Digest]*model.Model) error {
	e, err := generate(l, 0)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(published, func(m client.Model) bool { return m.Name == l.Name }); i >= 0 {
		versions[published[i].Versions[0]] = e.model
		target, hasTarget := s.targets[l.Group]
		sameTarget := !hasTarget || target.Seconds() == published[i].TargetLatency
		if active := published[i].Active; active != nil && *active == published[i].Versions[0] && sameTarget {
			return nil
		}
		e.commitment = published[i].Versions[0]
		return s.activate(ctx, e)
	}
	if err := s.compile(ctx, &e, versions); err != nil {
		return err
	}
	return s.rollOut(ctx, e)
}

// firstOf returns the version of a stocked model that is published already. Its successor is published only during the load.
func (s *shelf) firstOf(m load.Model) (first receipt.Digest) {
	for commitment := range m.Versions {
		if !slices.ContainsFunc(s.next, func(e edition) bool { return e.commitment == commitment }) {
			first = commitment
		}
	}
	return first
}

func (s *shelf) successor(ctx context.Context, l synth.Listing, versions map[receipt.Digest]*model.Model) (edition, error) {
	e, err := generate(l, 1+rand.Uint64N(1<<31))
	if err == nil {
		err = s.compile(ctx, &e, versions)
	}
	return e, err
}

func generate(l synth.Listing, version uint64) (e edition, err error) {
	e = edition{name: l.Name, group: l.Group, onnx: l.Generate(version)}
	e.model, err = importer.Import(e.onnx)
	return e, err
}

func (s *shelf) compile(ctx context.Context, e *edition, versions map[receipt.Digest]*model.Model) (err error) {
	if s.program != nil {
		e.commitment, err = s.program.commit(ctx, s.modelFile, e.onnx)
	} else if e.manifest, err = proof.Compile(ctx, e.model, s.cuts(), nil); err == nil {
		e.commitment = e.manifest.Card().Commitment()
	}
	if err == nil {
		versions[e.commitment] = e.model
	}
	return err
}

func (s *shelf) rollOut(ctx context.Context, e edition) (err error) {
	if s.program != nil {
		err = s.program.publish(ctx, s.modelFile, e.name, e.onnx)
	} else {
		err = upload(ctx, s.admin, e.name, onnx.FileOf(e.onnx), e.manifest)
	}
	if err != nil {
		return err
	}
	return s.activate(ctx, e)
}

func (s *shelf) activate(ctx context.Context, e edition) error {
	if target, ok := s.targets[e.group]; ok {
		return s.admin.Activate(ctx, e.name, e.commitment, client.TargetLatency(target))
	}
	return s.admin.Activate(ctx, e.name, e.commitment)
}

// rollouts spreads the new versions over a load of some length.
func (s *shelf) rollouts(length time.Duration) (events []load.Event) {
	for i, e := range s.next {
		events = append(events, load.Event{At: length * time.Duration(i+1) / time.Duration(len(s.next)+2), Do: func(ctx context.Context) error {
			if err := s.rollOut(ctx, e); err != nil {
				return fmt.Errorf("rolling out %s: %w", e.name, err)
			}
			s.con.note("rolled out a new version of %s", e.name)
			return nil
		}})
	}
	return events
}
