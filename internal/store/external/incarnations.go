package external

// The bucket has an object for each incarnation, which holds the head at which that began. A bucket that lacks the database's
// is refused, since a go-on may have left it behind. So that one lost object does not look the same, each but the first has a copy.
// Either will do, and one is only ever made again from the other. So a bucket that was left behind never gets them.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

const incarnationFolder, copySuffix = "incarnations/", ".copy"

var errNoBeginning = errors.New("are both missing or damaged: put one back, or delete what is left of them and run sliceproof store go-on")

func incarnationName(counter uint64) string { return fmt.Sprint(incarnationFolder, counter) }

// lastIncarnation returns the highest counter that the bucket has.
func (s *Store) lastIncarnation(ctx context.Context) (last uint64, _ error) {
	for name, err := range s.bucket.List(ctx, incarnationFolder, "") {
		if err != nil {
			return 0, err
		}
		counter, _ := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(name, incarnationFolder), copySuffix), 10, 64)
		last = max(last, counter)
	}
	if last == 0 {
		return 0, errForeignBucket
	}
	return last, nil
}

// readIncarnation returns the contents of an incarnation's objects. If one is lost, it makes that again.
func (s *Store) readIncarnation(ctx context.Context, counter uint64) ([]byte, error) {
	if counter <= 1 {
		return nil, nil
	}
	name := incarnationName(counter)
	data, reading := s.bucket.Get(ctx, name)
	copied, readingCopy := s.bucket.Get(ctx, name+copySuffix)
	switch {
	case isLoss(reading) && isLoss(readingCopy):
		return nil, fmt.Errorf("%s and %s %w", name, name+copySuffix, errNoBeginning)
	case isLoss(reading) && readingCopy == nil:
		return copied, s.bucket.Put(ctx, name, copied)
	case isLoss(reading): // and the copy may be sound
		return nil, readingCopy
	case isLoss(readingCopy) && reading == nil:
		return data, s.bucket.Put(ctx, name+copySuffix, data)
	}
	return data, cmp.Or(reading, readingCopy)
}
