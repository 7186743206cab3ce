package voter

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
)

// Purge copies a stopped voter's state, vote and unapplied entries to new files, and deletes the old. It does nothing, and returns
// false, unless the files are sound, of one incarnation, and from after a migration.
func Purge(config *cluster.Config, log *slog.Logger) (done bool, _ error) {
	d, err := OpenDisk(config, 0, 0, log)
	if err != nil {
		return false, err
	}
	var seed *Seed
	unsound := inspectStopped(d.dir, func(c *contents) error {
		if !c.view.Meta.Converted || len(c.owner.Incarnations) != 1 || c.owner.Store != d.name {
			return nil
		}
		d.incarnation = c.owner.Incarnations[0]
		if seed, err = d.newSeed(func(to *pebble.DB) error { return consensus.CopyAfter(c.db, to, c.view.Meta.Applied.Index) }); err == nil {
			seed.vote = c.log.Vote
		}
		return nil
	})
	if seed == nil {
		return false, err
	}
	defer seed.Discard()
	if unsound != nil {
		return false, nil
	}
	err = errors.Join(d.Install(seed), os.RemoveAll(filepath.Join(config.Data, damagedFolder)))
	return err == nil, err
}
