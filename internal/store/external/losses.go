package external

// This file lets the status show what the bucket has lost. Whoever finds an object missing or damaged names it in the
// state, so that every gateway says so until it is mended. The active versions' files are looked for unasked, since
// nothing can be accepted without them. A segment that nobody reads is missed until fsck runs.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/external/bucket"
	"github.com/sliceproof/sliceproof/internal/store/modelfile"
)

// lossesLast is how long the result of a search is used, and how long a process waits before it reports another loss.
const lossesLast = 3 * time.Second

// losses are the result of a search.
type losses struct {
	object string   // the one that the state names, if it is still lost
	models []string // the names whose active versions lack a file
}

func isLoss(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, bucket.ErrDamaged)
}

// reportLoss names an object in the state, if the error of its read shows that it is lost. It must be one that should exist.
func (s *Store) reportLoss(ctx context.Context, object string, err error) {
	if !isLoss(err) {
		return
	}
	if s.reports.Allow() {
		ctx, cancel := context.WithTimeout(ctx, firstPatience)
		defer cancel()
		s.transact(ctx, func(t *txn) { t.Lost = object }) // the next read reports it again
	}
}

// losses returns a recent result. If a search takes longer than ctx, it returns the one before.
func (s *Store) losses(ctx context.Context) losses {
	return s.search.get(ctx, lossesLast, func(last losses) losses {
		if found, err := s.findLosses(); err == nil {
			return found
		}
		return last
	})
}

func (s *Store) findLosses() (found losses, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTime)
	defer cancel()
	var active map[string]store.Version
	if err := s.look(ctx, func(t *txn) { found.object = t.Lost }, readActive(&active)); err != nil {
		return found, err
	}
	if object := found.object; object != "" {
		if _, err := s.bucket.Get(ctx, object); err == nil {
			found.object = ""
			s.transact(ctx, func(t *txn) {
				if t.Lost == object {
					t.Lost = ""
				}
			})
		}
	}
	for name, version := range active {
		if complete, err := s.hasFiles(ctx, version.Model); err != nil && !isLoss(err) {
			return found, err
		} else if !complete {
			found.models = append(found.models, name)
		}
	}
	slices.Sort(found.models)
	return found, nil
}

func (s *Store) hasFiles(ctx context.Context, model store.Digest) (bool, error) {
	listed := map[string]bool{}
	for object, err := range s.bucket.List(ctx, fileName(model, ""), "") {
		if err != nil {
			return false, err
		}
		listed[object] = true
	}
	return modelfile.Complete(
		func(name string) bool { return listed[fileName(model, name)] },
		func(name string) ([]byte, error) { return s.bucket.Get(ctx, fileName(model, name)) })
}

// show adds the losses to the bucket's health.
func (l losses) show(h *store.StoreHealth) {
	var lines []string
	if h.LostModel = len(l.models) > 0; h.LostModel {
		lines = append(lines, fmt.Sprintf("files of the active version of %s are lost: publish the same file again", strings.Join(l.models, ", ")))
	}
	if l.object != "" {
		h.Sound = false
		lines = append(lines, l.object+" is missing or damaged: run sliceproof fsck, and put back what it names")
	}
	h.Detail = strings.Join(lines, "; ")
}
