package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// health proves what it reports: it reads through a quorum, waits a moment for the archive
// to hold all that it read, and compares its state with the others'.
func (s *server) health(ctx context.Context, q builtin.HealthQuery) (store.StoreHealth, error) {
	ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	var none builtin.None
	checking, checked := context.WithTimeout(ctx, time.Second) // which a disk that hangs can't prolong
	defer checked()
	go func() {
		defer checked()
		if q.SpotCheck && s.spotChecks.TryAcquire(1) {
			defer s.spotChecks.Release(1)
			s.archive.SpotCheck(checking)
		}
	}()
	record, standing := s.peers.Standing()
	h := store.StoreHealth{Name: s.name, Incarnation: record.Counter, Full: s.full(), Sound: true}
	h.Phase, h.Detail = s.member.Phase()
	if errors.Is(standing, recovery.ErrSplit) {
		h.Detail = standing.Error()
	}
	if committed, err := s.member.Inventory(ctx, none); err == nil {
		h.Quorum, h.Detail = true, ""
		behind := s.syncer.AwaitAll(ctx, committed.Incarnation, committed.Inventory)
		if h.CaughtUp = behind == nil; errors.Is(behind, copies.ErrLost) {
			h.LacksOnlyLost, h.Detail = s.describeLoss(ctx, committed.Files)
		}
		if lost := s.lostModels(ctx); len(lost) > 0 {
			h.LostModel = true
			h.Detail = fmt.Sprintf("files of the active version of %s are lost: publish the same file again", strings.Join(lost, ", "))
		}
		_, err := member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (builtin.None, error) {
			if q.SpotCheck {
				if err := v.SpotCheck(ctx); err != nil {
					return none, err
				}
			}
			return none, s.member.CompareDigests(ctx, v)
		})
		if err != nil {
			h.Sound, h.Detail = false, err.Error()
			if obstacle := s.syncer.Obstacle(); ctx.Err() != nil && !h.CaughtUp && obstacle != "" { // the wait for the archive took all the time
				h.Detail = "its archive is incomplete: " + obstacle
			}
		}
	}
	<-checking.Done()
	h.Unchecked = !s.archive.Checked()
	h.Sound = h.Sound && s.syncer.Sound()
	if fault := s.member.Disk.Fault(); fault != nil {
		h.Sound, h.Detail = false, fault.Error()
	} else if h.Quorum && !(h.Sound && h.CaughtUp) {
		h.Detail = cmp.Or(h.Detail, s.syncer.Obstacle())
	} else if h.Quorum && h.Unchecked {
		h.Detail = cmp.Or(h.Detail, "since it started, it has yet to read all of its older files")
	}
	if unmigrated := s.meta().Format.Check(); h.Quorum && unmigrated != nil {
		h.Detail = unmigrated.Error()
	}
	if stopped := s.stopped(); stopped != nil {
		h.Phase, h.Quorum, h.Detail = store.Waiting, false, stopped.Error()
	}
	if first := s.archive.Lossy(); first > 0 {
		h.Lossy = true
		h.Detail = strings.TrimPrefix(fmt.Sprintf("%s; segment %d lacks outcomes that have not expired or been erased", h.Detail, first), "; ")
	}
	pact := s.member.Pact()
	h.InPact, h.Guarantor = pact.Out() != 0, pact.Spares() != 0
	head, _ := s.archive.Head()
	moved, trouble := s.archive.Cold()
	if h.Segments, h.Cold = head.Number, moved; trouble != nil {
		h.Detail = strings.TrimPrefix(h.Detail+"; "+trouble.Error(), "; ")
	}
	if h.InBackup, trouble = s.archive.InBackup(); trouble != nil {
		h.Detail = strings.TrimPrefix(fmt.Sprintf("%s; old results can't be copied from the backup: %v", h.Detail, trouble), "; ")
	}
	if s.archive.Tier() == nil && h.InBackup > 0 { // so the stubs are all the backup's
		h.Cold = 0
	}
	return h, nil
}

// describeLoss names a version whose blob no store has, if there is one. harmless says that no active version is among those.
func (s *server) describeLoss(ctx context.Context, files []builtin.FileBlobs) (harmless bool, detail string) {
	catalog, err := query(ctx, s, (*state.View).Catalog)
	harmless = err == nil
	for _, file := range files {
		if slices.ContainsFunc(file.Blobs, func(blob store.Digest) bool { return !s.archive.HasBlob(blob) }) {
			harmless = harmless && !slices.Contains(catalog.Active.Models(), file.File.Model)
			detail = fmt.Sprintf("version %x has lost a file: publish the same file again", file.File.Model)
		}
	}
	return harmless, detail
}

// unopened stands in for a store that can't open its files. It says why, takes its part in a pact, and answers nothing else.
func unopened(name string, fault error) http.Handler {
	if !errors.Is(fault, kv.ErrDisk) {
		fault = fmt.Errorf("%w: %w", kv.ErrDisk, fault)
	}
	mux := http.NewServeMux()
	builtin.HealthCall.Handle(mux, func(context.Context, pki.Identity, *builtin.HealthQuery) (*store.StoreHealth, error) {
		return &store.StoreHealth{Name: name, Phase: store.Waiting, Detail: fault.Error()}, nil
	})
	member.ReleaseCall.Handle(mux, func(_ context.Context, _ pki.Identity, none *builtin.None) (*builtin.None, error) { return none, nil })
	member.RenewCall.Handle(mux, func(context.Context, pki.Identity, *recovery.Set) (*recovery.Renewal, error) {
		return &recovery.Renewal{Clock: time.Now().UnixNano(), ForGood: true}, nil
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { rpc.Refuse(w, errors.New(fault.Error())) })
	return mux
}

// lostModels returns the names whose active version is known to lack a file. A store that can't tell is not caught up or not
// sound, and health says that already.
func (s *server) lostModels(ctx context.Context) []string {
	lost, _ := member.WithQuorum(ctx, s.member, func(_ context.Context, v *voter.Voter) ([]string, error) {
		return voter.Read(v, func(view *state.View) (lost []string, _ error) {
			catalog, err := view.Catalog()
			for _, model := range catalog.Active.Models() {
				if complete, err := s.hasFiles(view, model, catalog.Lives[model]); !complete && err == nil {
					lost = append(lost, catalog.Active.Names(model)...)
				}
			}
			return lost, err
		})
	})
	slices.Sort(lost)
	return lost
}

func (s *server) hasFiles(view *state.View, model store.Digest, life store.Life) (bool, error) {
	has := func(name string) bool {
		_, err := view.File(store.ModelKey{Model: model, Name: name})
		return !errors.Is(err, store.ErrNotFound)
	}
	return modelfile.Complete(life, has, func(name string) (data []byte, _ error) {
		blobs, err := view.File(store.ModelKey{Model: model, Name: name})
		for i := 0; err == nil && i < len(blobs); i++ {
			var blob []byte
			blob, err = s.archive.Blob(blobs[i])
			data = append(data, blob...)
		}
		return data, err
	})
}
