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

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

// lossesLast is how long the result of a search is used, and how long a process waits before it reports a loss again.
const lossesLast = 3 * time.Second

// maxLosses bounds the names in the state, which every transaction reads.
const maxLosses = 16

// A lossWatch reports lost objects, and finds out which are still lost.
type lossWatch struct {
	*ledger
	search   sharedCheck[losses]
	reported *lru.Cache[string, time.Time] // when each loss last was
}

func newLossWatch(l *ledger) *lossWatch {
	reported, _ := lru.New[string, time.Time](4 * maxLosses) // fails only for a size below one
	return &lossWatch{ledger: l, reported: reported}
}

// losses are the result of a search.
type losses struct {
	objects []string // those that the state names, and that are still lost
	unnamed bool     // whether it has had no room for others
	models  []string // the names whose active versions lack a file
	// beginning says that both objects of the database's incarnation are lost, if they are.
	beginning error
}

// reportLoss names an object in the state, if the error of its read shows that it is lost. A segment must be one that should exist.
func (s *lossWatch) reportLoss(ctx context.Context, object string, err error) {
	if last, _ := s.reported.Get(object); !blobs.IsLoss(err) || time.Since(last) < lossesLast {
		return
	}
	s.reported.Add(object, time.Now())
	ctx, cancel := context.WithTimeout(ctx, firstPatience)
	defer cancel()
	var catalog store.Catalog
	var rings []store.Keyring
	s.transact(ctx, func(t *txn) { // if that fails, a later read reports it again
		switch _, needed := versionOf(object, catalog); {
		case strings.HasPrefix(object, blobs.ModelFolder) && !needed, slices.Contains(t.Losses, object), isGivenUp(object, only(rings)):
		case len(t.Losses) < maxLosses:
			t.Losses = append(slices.Clone(t.Losses), object)
		default:
			t.Unnamed = t.Counter
		}
	}, readCatalog(&catalog), readKeyring(&rings))
}

func isGivenUp(object string, ring store.Keyring) bool {
	segment, isSegment := blobs.SegmentOf(object)
	return isSegment && ring.GivenUp.Has(segment.Number)
}

// versionOf returns the published version that an object is a file of, if there is one that needs it.
func versionOf(object string, catalog store.Catalog) (store.Digest, bool) {
	for _, versions := range catalog.Published {
		for _, model := range versions {
			if strings.HasPrefix(object, blobs.FileName(model, "")) {
				life, name := catalog.Lives[model], blobs.FileOf(object).Name
				return model, name == store.CardFile || !life.Gone() && !life.Drops(name)
			}
		}
	}
	return store.Digest{}, false
}

// losses returns a recent result. If a search takes longer than ctx, it returns the one before.
func (s *lossWatch) losses(ctx context.Context) losses {
	return s.search.get(ctx, lossesLast, func(last losses) losses {
		if found, err := s.findLosses(); err == nil {
			return found
		}
		return last
	})
}

func (s *lossWatch) findLosses() (found losses, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTime)
	defer cancel()
	var catalog store.Catalog
	var now state
	var rings []store.Keyring
	if err := s.look(ctx, func(t *txn) { now = t.state }, readCatalog(&catalog), readKeyring(&rings)); err != nil {
		return found, err
	}
	found.unnamed = now.Unnamed != 0
	if _, err := s.bucket.ReadIncarnation(ctx, now.Incarnation.Counter); errors.Is(err, blobs.ErrNoBeginning) {
		found.beginning = err
	}
	for _, object := range now.Losses {
		if !isGivenUp(object, only(rings)) && !s.isMended(ctx, object, now.Head, catalog) {
			found.objects = append(found.objects, object)
			continue
		}
		s.transact(ctx, func(t *txn) {
			t.Losses = slices.DeleteFunc(slices.Clone(t.Losses), func(lost string) bool { return lost == object })
		})
	}
	for _, model := range catalog.Active.Models() {
		if complete, err := s.bucket.HasFiles(ctx, model, catalog.Lives[model]); err != nil && !blobs.IsLoss(err) {
			return found, err
		} else if !complete {
			found.models = append(found.models, catalog.Active.Names(model)...)
		}
	}
	slices.Sort(found.models)
	return found, nil
}

// isMended reports whether an object that was lost is known to be back, or to be needed no more. A repair may have given a
// segment up, and a version's pieces change if another file is published for it.
func (s *lossWatch) isMended(ctx context.Context, object string, head store.Head, catalog store.Catalog) bool {
	if lost, isSegment := blobs.SegmentOf(object); isSegment {
		if _, err := s.bucket.ReadSegment(ctx, lost); lost.Number > head.Number || err == nil {
			return true
		}
		marked, err := s.bucket.ReadMarker(ctx, lost.Number)
		return err == nil && marked != lost
	}
	model, needed := versionOf(object, catalog)
	if strings.HasPrefix(object, blobs.ModelFolder) && !needed {
		return true
	}
	_, err := s.bucket.Get(ctx, object)
	if err != nil && strings.HasPrefix(object, blobs.PieceFolder) {
		var open []store.JobStatus
		return s.look(ctx, onlyRead, readOpenJobs(&open)) == nil &&
			!slices.ContainsFunc(store.PiecesOf(open), func(hash store.Digest) bool { return blobs.PieceName(hash) == object })
	}
	if !errors.Is(err, store.ErrNotFound) {
		return err == nil
	}
	if !needed {
		return true
	}
	complete, _ := s.bucket.HasFiles(ctx, model, catalog.Lives[model])
	return complete
}

// show adds the losses to the bucket's health.
func (l losses) show(h *store.StoreHealth) {
	var lines []string
	if h.LostModel = len(l.models) > 0; h.LostModel {
		lines = append(lines, fmt.Sprintf("files of the active version of %s are lost: publish the same file again", strings.Join(l.models, ", ")))
	}
	switch named := strings.Join(l.objects, ", "); {
	case len(l.objects) == 1:
		lines = append(lines, named+" is missing or damaged: run sliceproof fsck, and put back what it names, or run sliceproof store give-up")
	case len(l.objects) > 1:
		lines = append(lines, named+" are missing or damaged: run sliceproof fsck, and put back what it names, or run sliceproof store give-up")
	}
	if l.unnamed {
		lines = append(lines, "more objects were lost than could be named: run sliceproof fsck until it finds none")
	}
	if l.beginning != nil {
		lines = append(lines, l.beginning.Error())
	}
	h.Sound = h.Sound && len(l.objects) == 0 && !l.unnamed && l.beginning == nil
	h.Detail = strings.Join(lines, "; ")
}
