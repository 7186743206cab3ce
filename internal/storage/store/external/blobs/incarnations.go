package blobs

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

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

const incarnationFolder, CopySuffix = "incarnations/", ".copy"

var errForeignBucket = errors.New("the bucket does not hold this cluster's objects: it has none in " + incarnationFolder)

// ErrNoBeginning means that both of an incarnation's objects are lost.
var ErrNoBeginning = errors.New("are both missing or damaged: put one back, or delete what is left of them and run sliceproof store go-on")

// IncarnationName names the first of an incarnation's objects.
func IncarnationName(counter uint64) string { return fmt.Sprint(incarnationFolder, counter) }

// LastIncarnation returns the highest counter that the bucket has.
func (b *Bucket) LastIncarnation(ctx context.Context) (last uint64, _ error) {
	for name, err := range b.List(ctx, incarnationFolder, "") {
		if err != nil {
			return 0, err
		}
		counter, _ := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(name, incarnationFolder), CopySuffix), 10, 64)
		last = max(last, counter)
	}
	if last == 0 {
		return 0, errForeignBucket
	}
	return last, nil
}

// ReadIncarnation returns the contents of an incarnation's objects. If one is lost, it makes that again.
func (b *Bucket) ReadIncarnation(ctx context.Context, counter uint64) ([]byte, error) {
	if counter <= 1 {
		return nil, nil
	}
	name := IncarnationName(counter)
	data, reading := b.Get(ctx, name)
	copied, readingCopy := b.Get(ctx, name+CopySuffix)
	switch {
	case IsLoss(reading) && IsLoss(readingCopy):
		return nil, fmt.Errorf("%s and %s %w", name, name+CopySuffix, ErrNoBeginning)
	case IsLoss(reading) && readingCopy == nil:
		return copied, b.Put(ctx, name, copied)
	case IsLoss(reading): // and the copy may be sound
		return nil, readingCopy
	case IsLoss(readingCopy) && reading == nil:
		return data, b.Put(ctx, name+CopySuffix, data)
	}
	return data, cmp.Or(reading, readingCopy)
}

// CheckOwn reads the object that Found wrote. That has no contents, so if it is lost, any incarnation's name will do.
func (b *Bucket) CheckOwn(ctx context.Context) error {
	_, err := b.Get(ctx, IncarnationName(1))
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, bucket.ErrDamaged) {
		_, err = b.LastIncarnation(ctx)
	}
	return err
}

// CheckOrMend makes the first incarnation's object again, if a marker shows that the bucket is this cluster's.
func (b *Bucket) CheckOrMend(ctx context.Context) error {
	err := b.CheckOwn(ctx)
	if !errors.Is(err, errForeignBucket) {
		return err
	}
	if marker, listing := b.Next(ctx, MarkerFolder, ""); listing != nil || marker == "" {
		return cmp.Or(listing, err)
	}
	return b.Put(ctx, IncarnationName(1), nil)
}

// Found writes the cluster's first object twice, to see that the second write is refused.
func (b *Bucket) Found(ctx context.Context) error {
	if err := b.Check(ctx); err != nil {
		return err
	}
	for range 2 {
		err := b.Create(ctx, IncarnationName(1), nil)
		if errors.Is(err, bucket.ErrExists) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return errors.New("the bucket ignores If-None-Match, which keeps the log from forking")
}
