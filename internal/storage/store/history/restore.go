package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Restore checks the backup, and loads it into the storage of a cluster. If that is another than the backup's own, it gets
// none of the tokens and revocations, so that nothing of the old cluster fits it. The limits and the erasures stay.
// The backup's own cluster also gets the changes that are known to have been made since.
func (m *Manifest) Restore(ctx context.Context, cluster string, to store.Target, acceptLoss bool, since ...store.Tokens) error {
	blobs, lost, err := m.checkForRestore(ctx)
	if err != nil {
		return err
	} else if lost != "" && !acceptLoss {
		return fmt.Errorf("%s: if the bucket has them again, update the backup, or else add --accept-loss", lost)
	}
	c, err := m.Contents(true)
	if err != nil {
		return err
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

// checkForRestore returns the backup's blobs, and says which segment's body they lack, if any. It reads all of a folder.
// A locked backup is checked as it is read, since reading all of it first would take days.
func (m *Manifest) checkForRestore(ctx context.Context) (_ store.Blobs, lost string, _ error) {
	if m.Locked != nil {
		return m.Locked, m.Locked.Lacks(), nil
	}
	findings, err := m.Check(ctx)
	if err != nil {
		return nil, "", err
	}
	if len(findings.Problems) > 0 {
		return nil, "", fmt.Errorf("the backup is damaged:\n%s", strings.Join(findings.Problems, "\n"))
	}
	return m, findings.Forms.Lost(m.Inventory.Keyring), nil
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
