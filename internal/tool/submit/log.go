package submit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// CheckpointFile is the latest checkpoint that a run has accepted. The next run goes on from it.
const CheckpointFile = "checkpoint"

// readCheckpoint gives the client the folder's checkpoint. If the file is missing or damaged, it uses the largest
// checkpoint among the folder's inclusion files. Only with AcceptNewLog does a folder that had a checkpoint go
// on without one, and the file is then kept under another name, since it may be evidence.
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
	exists := err == nil
	if !exists && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	setAside := func() error {
		if !exists {
			return nil
		}
		sum := sha256.Sum256(signed)
		return durable.WriteFile(fmt.Sprintf("%s-before-%x", path, sum[:4]), signed)
	}
	if r.AcceptNewLog {
		if err := setAside(); err != nil || !exists {
			return err
		}
		return os.Remove(path)
	}
	_, damage := r.logKey.OpenCheckpoint(signed)
	if damage == nil {
		r.Config.Checkpoint = signed
		return nil
	}
	// If a checkpoint of another key were ignored, an operator could hide a fork by replacing the log's key.
	if errors.Is(damage, logproof.ErrOtherKey) {
		return r.unchecked(damage)
	}
	var largest int64
	for _, signed := range r.folder.Checkpoints(ctx) { // whose hashes show that they are whole
		c, err := r.logKey.OpenCheckpoint(signed)
		if err != nil {
			return r.unchecked(err)
		}
		if c.Size > largest {
			largest, r.Config.Checkpoint = c.Size, signed
		}
	}
	switch {
	case largest > 0:
		if err := setAside(); err != nil {
			return err
		}
		return durable.WriteFile(path, r.Config.Checkpoint)
	case exists:
		return r.unchecked(damage)
	}
	return nil
}

// ErrEvidence means that the network contradicts what the folder has kept, or that that can't be checked.
var ErrEvidence = errors.New("the folder's evidence is in doubt")

func (r *run) unchecked(err error) error {
	return fmt.Errorf("%w: a checkpoint in %s can't be checked: %w", ErrEvidence, r.Out, err)
}

// saveCheckpoint must come before any result under a new checkpoint is kept. It needs r.mu while requests are in progress.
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

// datingTime bounds how long a run waits for dates once it has its results. The command date gets the rest.
const datingTime = 30 * time.Second

// prepareDating returns the function that dates the folder at the end of the run. Meanwhile it asks whether there is any witness, so
// that a short run on a network with none need not end with another call.
func (r *run) prepareDating(ctx context.Context) (date, stop func()) {
	if r.logKey == nil || r.NoReceipts || r.Detach {
		return func() {}, func() {}
	}
	const shortRun = 5 * time.Second // after which a witness may have been added
	asking, stop := context.WithTimeout(ctx, shortRun)
	var needless atomic.Bool
	go func() { needless.Store(r.client.LacksWitnesses(asking)) }()
	return func() {
		if !needless.Load() || asking.Err() != nil {
			r.date(ctx)
		}
	}, stop
}

// date has the log's witnesses date the folder, if there are any. The results are whole without that.
func (r *run) date(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, datingTime)
	defer cancel()
	checkpoint, err := r.client.WitnessedCheckpoint(ctx)
	left := 0
	if err == nil {
		_, left, err = r.folder.Date(ctx, checkpoint, r.client.Date)
	}
	switch hasNoWitness := errors.Is(err, client.ErrNoWitness) && !errors.Is(err, client.ErrWitnessDown); {
	case err != nil && !hasNoWitness:
		r.summary.Undated = err.Error()
	case left > 0:
		r.summary.Undated = fmt.Sprintf("%d batches are not under the witnesses' checkpoint", left)
	}
}
