package history

// This file says whether a backup is whole. An update, fsck and a restore all ask Judge, so none can pass what another would refuse.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/fsck"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// A Scope says how much Judge reads. With the zero value that is all of a folder, and a GiB of a bucket, whose other objects are only looked for.
type Scope struct {
	// From leaves out a folder's segments before a time. Twice looks in the others for requests with two outcomes.
	From  time.Time
	Twice bool
	// AllObjects reads all of a bucket.
	AllObjects bool

	// copied has just read or written every segment and blob of a folder, which so need not be read again.
	copied *archive.Copy
}

// A Verdict is on a backup. With any of its Problems nothing can be restored.
type Verdict struct {
	*fsck.Findings
	// Losses are what a restore would lack, and so needs consent for.
	Losses []string
	// Locked is nil for a folder.
	Locked *locked.Findings

	// lostBlobs are the models' blobs and the jobs' pieces that the ledger names, and the backup lacks.
	lostBlobs []store.Digest
}

// All returns nothing only if the backup is whole.
func (v *Verdict) All() []string {
	if v.Locked != nil {
		return slices.Concat(v.Problems, v.Losses, v.Locked.Flaws)
	}
	return slices.Concat(v.Problems, v.Losses)
}

// Outage is not nil if a bucket lists some object, and did not give it. A restore goes on, since the stores can wait for that.
func (v *Verdict) Outage() error {
	if v.Locked == nil || v.Locked.Unanswered == nil {
		return nil
	}
	return fmt.Errorf("the backup's objects are listed, but could not all be read: %w", v.Locked.Unanswered)
}

// Judge fails only if it can't tell.
func (m *Manifest) Judge(ctx context.Context, scope Scope) (*Verdict, error) {
	judgeBlobs := m.judgeFolder
	if m.Locked != nil {
		judgeBlobs = m.judgeBucket
	}
	v, c, err := judgeBlobs(ctx, scope)
	if err != nil || c == nil {
		return v, err
	}
	if v.Keyring = c.Keyring; c.Keyring.IsNone() && (v.Forms.Encrypted() || v.Locked != nil && v.Locked.Encrypted || hasEncryptedWork(c)) {
		v.Problem("it is encrypted, and has no keyring, without which nothing can be read: take the backup again")
	}
	if len(v.Problems) > 0 { // so the models' lists may not be readable
		return v, nil
	}
	v.Losses = append(v.Losses, lostCards(c, v.lostBlobs)...)
	leaveOutLost(c, v.lostBlobs)
	damage := v.Problems
	v.CheckCards(c.Files)
	v.Losses = slices.Concat(v.Losses, v.Forms.Losses(c.Keyring), lostPieces(c, v.lostBlobs), modelfile.Lacking(ctx, &c.Catalog, c.Files, m), v.Problems)
	v.Problems = damage
	return v, nil
}

// judgeFolder also returns the ledger, or nil if that is damaged.
func (m *Manifest) judgeFolder(ctx context.Context, scope Scope) (_ *Verdict, _ *store.Contents, err error) {
	v, want := &Verdict{Findings: fsck.New(m.Inventory.Head.Number)}, m.Inventory
	pieces := want.Pieces
	if want.Pieces = nil; scope.copied != nil {
		v.Forms, pieces = scope.copied.Forms, slices.DeleteFunc(slices.Clone(pieces), func(hash store.Digest) bool { return !slices.Contains(scope.copied.Lost, hash) })
		v.Problems = v.Forms.Misfits(want.Keyring)
	} else if v.Findings, err = archive.CheckCopy(ctx, m.archivePath(), want, scope.From, scope.Twice); err != nil {
		return nil, nil, err
	}
	for _, hash := range pieces {
		if _, err := m.Get(ctx, store.Blob{Hash: hash}); unreadable(err) || ctx.Err() != nil {
			return nil, nil, err
		} else if err != nil {
			v.lostBlobs = append(v.lostBlobs, hash)
		}
	}
	if hash, err := hashFile(m.statePath()); err != nil {
		v.Problem("the state: %v", err)
		return v, nil, nil
	} else if hash != m.State {
		v.Problem("the state does not match its hash")
		return v, nil, nil
	}
	c, err := m.Contents(false)
	if err != nil {
		return nil, nil, err
	}
	c.Keyring = want.Keyring // which a restore takes
	return v, c, nil
}

// judgeBucket also returns the ledger, or nil if that is lost.
func (m *Manifest) judgeBucket(ctx context.Context, scope Scope) (*Verdict, *store.Contents, error) {
	v, each := &Verdict{Findings: fsck.New(0)}, func([]byte) {}
	c, unread := m.Contents(false)
	if unread == nil {
		v.Segments = c.Head.Number
	}
	if unread == nil && lacksCard(c) {
		each = func(data []byte) {
			if segment, err := store.ParseSegment(data); err == nil {
				v.NoteVersions(segment)
			}
		}
	}
	found, err := m.Locked.Check(ctx, c, scope.AllObjects, each)
	if err != nil {
		return nil, nil, err
	}
	v.Locked, v.Problems, v.Losses, v.lostBlobs = found, append(v.Problems, found.Problems...), found.Losses, found.LostBlobs
	if v.Cold, v.Unread = v.Segments, v.Segments-min(found.Read, v.Segments); unread != nil && len(v.Problems) == 0 {
		v.Problem("its ledger: %v", unread)
	}
	return v, c, nil
}

func hasEncryptedWork(c *store.Contents) bool {
	return slices.ContainsFunc(c.Open, func(r store.Request) bool { return r.Period.Time > 0 }) ||
		slices.ContainsFunc(c.Jobs, func(j store.JobStatus) bool { return j.Period.Time > 0 })
}

// lostCards returns a line for each card that a ledger names and the backup lacks. A sample can't show that no result needs a retired version's.
func lostCards(c *store.Contents, lost []store.Digest) (losses []string) {
	for _, f := range c.Files {
		if f.File.Name == store.CardFile && slices.ContainsFunc(f.Blobs, func(hash store.Digest) bool { return slices.Contains(lost, hash) }) {
			losses = append(losses, fmt.Sprintf("the backup has lost the card of version %x, whose results can't be read until the same file is published again", f.File.Model))
		}
	}
	return losses
}

// lostPieces returns a line for each of a ledger's jobs that waits for a lost piece.
func lostPieces(c *store.Contents, lost []store.Digest) (losses []string) {
	for _, j := range c.Jobs {
		if slices.ContainsFunc(store.PiecesOf([]store.JobStatus{j}), func(hash store.Digest) bool { return slices.Contains(lost, hash) }) {
			losses = append(losses, fmt.Sprintf("an open job of %s has lost a piece: put it back, or record that with `store give-up`", j.Key.Tenant))
		}
	}
	return losses
}

// Check is Judge for a caller to whom a loss is a problem too.
func (m *Manifest) Check(ctx context.Context) (*fsck.Findings, error) { return m.Fsck(ctx, Scope{}) }

// Fsck is Judge with all that it finds among the Problems.
func (m *Manifest) Fsck(ctx context.Context, scope Scope) (*fsck.Findings, error) {
	v, err := m.Judge(ctx, scope)
	if err != nil {
		return nil, err
	}
	v.Problems = append([]string{}, v.All()...)
	return v.End(v.Outage())
}

// Fsck checks a folder from a time on, and also looks for requests with two outcomes.
func Fsck(ctx context.Context, dir string, from time.Time) (*fsck.Findings, error) {
	m, err := Open(dir)
	if err != nil {
		return nil, err
	}
	return m.Fsck(ctx, Scope{From: from, Twice: true})
}
