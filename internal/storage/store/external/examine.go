package external

// This file tells damage from an outage, for fsck and audit. Only the bucket's own answer shows damage: that an object
// is missing, or the whole of one that is wrong. Any other failure gives no verdict, however well other objects can be read.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// tryTime bounds one try, which may fetch a whole segment over a slow link.
const tryTime = 4 * stepTime

func within(ctx context.Context, limit time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := call(ctx)
	if err != nil && ctx.Err() != nil {
		return store.Unavailable(err)
	}
	return err
}

// examine repeats a check of something until it succeeds, or has shown damage twice. If it has done neither after stepTime,
// the error is store.ErrUnavailable, which damage never is.
func examine(ctx context.Context, what string, check func(context.Context) error) error {
	began, damaged := time.Now(), false
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		switch err := within(ctx, tryTime, check); {
		case err == nil:
			return nil
		case errors.Is(err, blobs.ErrForked) || !errors.Is(err, bucket.ErrNoAnswer) && !errors.Is(err, store.ErrUnavailable):
			if damaged {
				return errors.New(err.Error())
			}
			damaged = true
		case time.Since(began) > stepTime || !process.Sleep(ctx, pause):
			return store.Unavailable(fmt.Errorf("%s could not be read, and may or may not be sound: %w", what, err))
		}
	}
}

// An Examiner is a Store whose reads of segments and files fail with store.ErrUnavailable only if they got no answer.
type Examiner struct{ *Store }

func (e Examiner) Segment(ctx context.Context, number uint64) (segment *store.Segment, _ error) {
	err := examine(ctx, fmt.Sprint("segment ", number), func(ctx context.Context) (err error) { segment, err = parsed(e.readNumbered(ctx, number)); return err })
	return segment, err
}

func (e Examiner) File(ctx context.Context, model store.Digest, name string) (data []byte, _ error) {
	object := blobs.FileName(model, name)
	err := examine(ctx, object, func(ctx context.Context) (err error) {
		data, err = e.bucket.Get(ctx, object)
		e.outcomes.lost.reportLoss(ctx, object, err)
		return err
	})
	return data, err
}
