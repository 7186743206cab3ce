package server

// This file is a store's part in encrypting what release 0.1.0 stored. Until the keyring says that this is done, gateways look for
// an ID both in the clear and hashed, so either kind of index serves. After that, only one that has been made of the twins.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

var errUnconverted = errors.New("this store is still encrypting the segments of release 0.1.0. If that release has run since the migration, run `sliceproof store migrate` again")

// checkConverted returns an error if the index may lack some hashed IDs that a state needs.
func (s *server) checkConverted(m state.Meta) error {
	if m.Converted && !archive.IsConverted(s.archive.Dir()) {
		return errUnconverted
	}
	return nil
}

func (s *server) putTwin(ctx context.Context, twin []byte) (none builtin.None, _ error) {
	if _, err := s.reachHead(ctx); err != nil {
		return none, err
	}
	return none, s.archive.PutTwin(twin)
}

// purgePatience is how long a store that is in trouble, and gets no further, holds up a migration.
const purgePatience = 15 * time.Second

// purge says that the store is busy until its archive has nothing in the clear. It fails if that is not on its way.
func (s *server) purge(ctx context.Context, none builtin.None) (builtin.None, error) {
	had, _ := s.archive.Head()
	for start := time.Now(); ; {
		h, _ := s.health(ctx, builtin.HealthQuery{})
		if h.CaughtUp && archive.IsConverted(s.archive.Dir()) {
			break
		}
		trouble := s.syncer.Obstacle()
		if h.Full {
			trouble = cmp.Or(trouble, "its disk is full")
		} else if !h.Quorum {
			trouble = cmp.Or(trouble, h.Detail)
		}
		if !process.Sleep(ctx, 200*time.Millisecond) || trouble == "" || h.Segments > had.Number {
			return none, store.ErrBusy
		}
		if time.Since(start) > purgePatience {
			return none, errors.New(trouble)
		}
	}
	dropped, err := query(ctx, s, (*state.View).DroppedBlobs)
	for _, hash := range dropped {
		err = errors.Join(err, s.archive.DeleteBlob(hash))
	}
	return none, err
}

// PurgeState writes a stopped store's state afresh, once its archive is converted. Pebble's files and the Raft log may have old inputs and IDs.
// The caller must hold the folder's lock.
func PurgeState(config *cluster.Config, log *slog.Logger) error {
	marker := filepath.Join(config.Data, archive.PurgedFile)
	if _, err := os.Stat(marker); err == nil || !archive.IsConverted(filepath.Join(config.Data, archive.Folder)) {
		return nil
	}
	if done, err := voter.Purge(config, log); !done {
		return err
	}
	return durable.WriteFile(marker, nil)
}
