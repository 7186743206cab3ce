package submit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// The files that a folder has for the sake of the transparency log.
const (
	// CheckpointFile is the latest checkpoint that a run has accepted. The next run goes on from it.
	CheckpointFile = "checkpoint"
	// AcceptancesFile has the 202 of each request that was accepted, and that a run ended without
	// a result for. An audit can hold the operator to them.
	AcceptancesFile = "acceptances.jsonl"
)

// readCheckpoint gives the client the folder's checkpoint. With AcceptNewLog it renames the file instead, since
// that may be evidence. If the file is missing or damaged, it uses the largest checkpoint among the folder's
// inclusion files.
func (r *run) readCheckpoint(ctx context.Context) (err error) {
	if r.Config.LogKey == "" {
		return nil
	}
	r.logKey, err = logproof.ParseKey(r.Config.LogKey)
	if err != nil {
		return err
	}
	path := filepath.Join(r.Out, CheckpointFile)
	signed, err := os.ReadFile(path)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case r.AcceptNewLog && signed == nil:
		return nil
	case r.AcceptNewLog:
		sum := sha256.Sum256(signed)
		return os.Rename(path, fmt.Sprintf("%s-before-%x", path, sum[:4]))
	}
	_, err = r.logKey.OpenCheckpoint(signed)
	if err == nil {
		r.Config.Checkpoint = signed
		return nil
	}
	// A checkpoint that is signed by an unknown key is an error. If it were ignored, an operator could hide a fork
	// by replacing the log's key.
	otherKey := errors.Is(err, logproof.ErrOtherKey)
	var largest int64
	for _, signed := range r.folder.Checkpoints(ctx) {
		c, err := r.logKey.OpenCheckpoint(signed)
		if err == nil && c.Size > largest {
			largest, r.Config.Checkpoint = c.Size, signed
		}
		otherKey = otherKey || errors.Is(err, logproof.ErrOtherKey)
	}
	if otherKey {
		return fmt.Errorf("a checkpoint in %s can't be checked: %w", r.Out, logproof.ErrOtherKey)
	}
	if largest == 0 {
		return nil
	}
	return durable.WriteFile(path, r.Config.Checkpoint)
}

// saveCheckpoint must come before any result under a new checkpoint is kept. It needs r.mu.
func (r *run) saveCheckpoint() error {
	signed := r.client.Checkpoint()
	if bytes.Equal(signed, r.Config.Checkpoint) {
		return nil
	}
	if err := durable.WriteFile(filepath.Join(r.Out, CheckpointFile), signed); err != nil {
		return err
	}
	r.Config.Checkpoint = signed
	return nil
}

// saveAcceptances adds those that still have no result to the folder's.
func (r *run) saveAcceptances() error {
	if len(r.acceptances) == 0 {
		return nil
	}
	path := filepath.Join(r.Out, AcceptancesFile)
	old, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	lines := slices.AppendSeq(slices.Collect(bytes.Lines(old)), maps.Values(r.acceptances))
	slices.SortFunc(lines, bytes.Compare)
	return durable.WriteFile(path, slices.CompactFunc(lines, bytes.Equal)...)
}
