// Package sweep deletes the pieces that no job needs, and drops the uploads that their gateways have left.
//
// It promises never to delete a piece that the ledger names, or will name: see store/jobs.go. It imports only package store.
package sweep

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Period comes between two passes. A piece is deleted by the second that finds it unnamed, so whoever has read the
// ledger, as a backup does, has at least this long to read the piece.
const Period = 15 * time.Second

// Named is what a ledger names at one instant.
type Named struct {
	Pieces  []store.Digest // of the open jobs
	Uploads []store.UploadRecord
}

// Storage is a ledger, and one place where its pieces are kept.
type Storage interface {
	ListPieces(context.Context) ([]store.Digest, error)
	// Named is linearizable.
	Named(context.Context) (Named, error)
	DeletePiece(context.Context, store.Digest) error
	DropUpload(context.Context, store.Upload) error
}

// A Sweeper remembers what its last pass found. Any number may run at once.
type Sweeper struct {
	Storage Storage

	unnamed map[store.Digest]bool
	idle    map[progress]time.Duration
}

// progress changes whenever an upload gets a piece.
type progress struct {
	upload store.Upload
	pieces int
}

// Run makes a pass in every Period, until ctx ends. It gives failed the error of each that fails.
func (s *Sweeper) Run(ctx context.Context, failed func(error)) {
	for process.Sleep(ctx, Period) {
		pass, cancel := context.WithTimeout(ctx, 10*Period)
		if err := s.Pass(pass); err != nil && ctx.Err() == nil {
			failed(err)
		}
		cancel()
	}
}

// Pass takes it that a Period has passed since the last.
func (s *Sweeper) Pass(ctx context.Context) error {
	// The listing comes first. A piece that is written after it may be named after the ledger is read, too.
	listed, err := s.Storage.ListPieces(ctx)
	if err != nil {
		return err
	}
	named, err := s.Storage.Named(ctx)
	if err != nil {
		return err
	}
	unnamed, idle := map[store.Digest]bool{}, map[progress]time.Duration{}
	for _, hash := range listed {
		unnamed[hash] = true
	}
	for _, hash := range named.Pieces {
		delete(unnamed, hash)
	}
	var notDropped error
	for _, u := range named.Uploads {
		for hash := range u.Pieces {
			delete(unnamed, hash)
		}
		at := progress{u.Upload, len(u.Pieces)}
		if idle[at] = s.idle[at] + Period; idle[at] > store.UploadPatience && notDropped == nil {
			notDropped = s.Storage.DropUpload(ctx, u.Upload)
		}
	}
	for hash := range unnamed {
		if s.unnamed[hash] && ctx.Err() == nil {
			err = cmp.Or(s.Storage.DeletePiece(ctx, hash), err)
		}
	}
	s.unnamed, s.idle = unnamed, idle
	return errors.Join(err, notDropped)
}
