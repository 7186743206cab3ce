package bucket

// A fault may spare small objects and fail large ones, as a proxy's limit on bodies does, or depend on an object's name.
// No probe can foresee them all. So the bucket notes which of its callers' own transfers keep failing while others succeed.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// A Transfer is a read of an object, or a write of so many bytes to a folder. The zero Transfer is none.
type Transfer struct {
	Name  string
	Write bool
	Size  int
}

func writing(name string, size int) Transfer {
	folder := strings.SplitAfter(name, "/")[0] // since a segment that is drafted again has another name
	return Transfer{Name: folder, Write: true, Size: size}
}

func (t Transfer) String() string {
	if t.Write {
		return fmt.Sprintf("write %d bytes to %s", t.Size, t.Name)
	}
	return "read " + t.Name
}

const (
	// A transfer is stuck once it has failed for stuckAfter, each time with another's success at most answersLately before.
	// So an outage of the whole bucket leaves none stuck.
	stuckAfter, answersLately = 3 * time.Second, 2 * time.Second
	// It is no longer being tried if its next failure is stuckAfter overdue, and no failure can take longer than this.
	forgetAfter = silence + stuckAfter
	maxFailing  = 256
)

// A failing is a run of one transfer's failures.
type failing struct {
	size        int
	first, last time.Time
	took        time.Duration // the last attempt
}

type troubles struct {
	mu        sync.Mutex
	succeeded time.Time
	failing   map[Transfer]failing // whose keys have no size
}

// note records how a transfer ended.
func (s *troubles) note(t Transfer, err error, began, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := Transfer{Name: t.Name, Write: t.Write}
	run, known := s.failing[key]
	switch {
	case !errors.Is(err, ErrNoAnswer):
		if s.succeeded = now; t.Size >= run.size {
			delete(s.failing, key)
		}
	case errors.Is(err, context.Canceled): // the caller left
	case now.Sub(s.succeeded) > answersLately:
		clear(s.failing)
	case known && now.Sub(run.last) <= forgetAfter:
		s.failing[key] = failing{min(run.size, t.Size), run.first, now, now.Sub(began)}
	default:
		s.forget(now)
		if len(s.failing) < maxFailing {
			s.failing[key] = failing{t.Size, now, now, now.Sub(began)}
		}
	}
}

func (s *troubles) forget(now time.Time) {
	maps.DeleteFunc(s.failing, func(_ Transfer, run failing) bool { return now.Sub(run.last) > forgetAfter })
}

// stuck prefers a write, since no result can do without one, and then the transfer that has been stuck longest.
func (s *troubles) stuck(now time.Time) (found Transfer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forget(now)
	since := now
	for t, run := range s.failing {
		if run.last.Sub(run.first) < stuckAfter || now.Sub(run.last) > run.took+stuckAfter {
			continue
		}
		if t.Write && !found.Write || t.Write == found.Write && run.first.Before(since) {
			found, since = Transfer{t.Name, t.Write, run.size}, run.first
		}
	}
	return found
}

// Stuck returns a transfer that keeps failing though the bucket answers other calls, if there is one.
func (b *Bucket) Stuck() Transfer { return b.troubles.stuck(time.Now()) }

// scratch ends the name of an object that Try writes. It sorts before every number, so no listing of the log comes to it.
const scratch = "-probe"

// Try makes a transfer like one that is stuck elsewhere, and returns nil if the bucket answers. A write goes to the
// same folder, since a policy may deny only that. Its failure leaves nothing stuck here.
func (b *Bucket) Try(ctx context.Context, t Transfer) (err error) {
	if t.Write {
		_, err = b.upload(ctx, t.Name+scratch, make([]byte, t.Size), minio.PutObjectOptions{})
		err = b.explain(err)
	} else {
		_, err = b.read(ctx, t.Name)
	}
	if errors.Is(err, ErrNoAnswer) {
		return err
	}
	return nil
}
