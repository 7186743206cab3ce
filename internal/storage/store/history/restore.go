package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
)

// Restore checks the backup, and loads it into the storage of a cluster. If that is another than the backup's own, it gets
// none of the tokens and revocations, so that nothing of the old cluster fits it. The limits and the erasures stay.
// The backup's own cluster also gets the changes that are known to have been made since.
func (m *Manifest) Restore(ctx context.Context, cluster string, to store.Target, acceptLoss bool, since ...store.Tokens) error {
	unlock, err := m.holdStill()
	if err != nil {
		return err
	}
	defer unlock()
	verdict, err := m.Judge(ctx, Scope{})
	switch {
	case err != nil:
		return err
	case len(verdict.Problems) > 0:
		return fmt.Errorf("the backup is damaged:\n%s", strings.Join(verdict.Problems, "\n"))
	case len(verdict.Losses) > 0 && !acceptLoss:
		return fmt.Errorf("the backup is not whole:\n%s\nIf the cluster has what it lacks, update the backup, or else add --accept-loss", strings.Join(verdict.Losses, "\n"))
	}
	m.RestoredWithout = verdict.Losses
	c, err := m.Contents(true)
	if err != nil {
		return err
	}
	leaveOutLost(c, verdict.lostBlobs)
	var blobs store.Blobs = asJudged{m, verdict}
	if m.Locked != nil {
		blobs = lockedAsJudged{asJudged{m, verdict}}
	}
	c.Keyring = m.Inventory.Keyring // which the caller may have put under another master key
	for _, changes := range since {
		c.Tokens.Merge(changes)
	}
	if c.Cluster != cluster {
		c.Tokens = store.Tokens{Revoked: store.Erasing(c.Tokens.Erased()...), Limits: c.Tokens.Limits}
		c.Tokens.Merge(store.Tokens{Issued: m.IssuedInNew, Revoked: m.EndedInNew})
	}
	return to.Load(ctx, c, blobs, acceptLoss)
}

// holdStill keeps updates out of a folder, since one would delete rows that the manifest's keyring can read.
func (m *Manifest) holdStill() (unlock func() error, _ error) {
	if m.Locked != nil {
		return func() error { return nil }, nil
	}
	unlock, err := durable.ShareFolder(m.dir)
	if err != nil {
		return nil, fmt.Errorf("%w, which updates it: run this again once that has ended", err)
	}
	if now, err := Open(m.dir); err != nil || now.State != m.State {
		return nil, errors.Join(cmp.Or(err, errUpdated), unlock())
	}
	return unlock, nil
}

var errUpdated = errors.New("the backup has been updated since this began: run this again")

// asJudged gives a backup's blobs while they are as the verdict found them. No lock holds still a folder that mirrors another.
type asJudged struct {
	*Manifest
	verdict *Verdict
}

func (b asJudged) Get(ctx context.Context, blob store.Blob) ([]byte, error) {
	if blob.Number == 0 && slices.Contains(b.verdict.lostBlobs, blob.Hash) {
		return nil, store.ErrGivenUp
	}
	data, err := b.Manifest.Get(ctx, blob)
	if deleted := store.Deleted(data); b.Locked == nil && blob.Number > 0 && !b.Inventory.Keyring.Disposal.Covers(deleted) && !b.verdict.Forms.Deleted().Covers(deleted) {
		return nil, errUpdated
	}
	return data, err
}

// lockedAsJudged lets a store leave the segments in the bucket.
type lockedAsJudged struct{ asJudged }

func (b lockedAsJudged) FetchIndex(ctx context.Context, dir string, want archive.Inventory) error {
	return b.Locked.FetchIndex(ctx, dir, want)
}

// CheckLast succeeds if the storage holds just what the backup does. Storage that has gone on from old disks may differ in both ways.
func (m *Manifest) CheckLast(ctx context.Context, of Storage) error {
	held, err := m.Contents(false)
	if err != nil {
		return err
	}
	now, err := of.Contents(ctx)
	if err != nil {
		return fmt.Errorf("its storage can't show that the backup lacks nothing (%v): start it", err)
	}
	if includes, err := now.Includes(ctx, of, held); !includes {
		return cmp.Or(err, errors.New("its storage lacks what the backup holds, as when it runs from old disks: start it where it last ran"))
	}
	if includes, err := held.Includes(ctx, m, now); !includes {
		return cmp.Or(err, errors.New("it has changed since the backup: bring that up to date"))
	}
	return nil
}
