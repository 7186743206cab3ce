package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

type giveUpCmd struct {
	clusterDir
	From moment `placeholder:"WHEN" help:"Search only the segments from then on: a day in UTC, or a time as in RFC 3339."`
	// AcceptLoss ends the alarms about what has no copy, which is a gain that has no figure. It is off because a backup may still have a
	// copy, and the notice stays in the log for good. Turn it on once none has. See journal/one-record-of-a-loss.md.
	AcceptLoss bool `help:"Record the losses. Without this they are only listed."`
}

func (c *giveUpCmd) Run(ctx context.Context, con *console) error {
	operator, unlock, err := lockAdmin(c.Dir) // so that each record has the one before
	if err != nil {
		return err
	}
	defer unlock()
	credentials, err := rpc.LoadOperator(operator)
	if err != nil {
		return err
	}
	defer credentials.Close()
	stores, closeStores, err := connect.Store(operator, credentials)
	if err != nil {
		return err
	}
	defer closeStores()
	err = c.giveUp(ctx, con, stores, vault.New(stores, vault.MastersOf(credentials)))
	if errors.Is(err, store.ErrUnavailable) {
		return unreachableError(fmt.Errorf("run this again once all the storage answers: %w", err))
	}
	return err
}

func (c *giveUpCmd) giveUp(ctx context.Context, con *console, stores store.Store, v *vault.Vault) error {
	first, backedUp, err := c.survey(ctx, stores)
	if err != nil {
		return err
	}
	bar := con.bar("searched")
	found, err := v.FindLosses(ctx, stores.(store.Burier), first, bar.Set)
	if bar.Close(); err != nil {
		return err
	}
	losses := store.GivenUp{}.With(found.Segments)
	lines := describeLosses(losses, found.Jobs)
	if len(found.Segments) > 0 && found.Segments[0].Heading.Time.Before(backedUp) {
		con.note("warning: the backup of %s may have a copy of segment %d.", backedUp.Format(time.RFC3339), found.Segments[0].Number)
	}
	if lines != nil && !c.AcceptLoss {
		return fmt.Errorf("these have no copy in the cluster. Put them back from a backup, or add --accept-loss:\n%s", strings.Join(lines, "\n"))
	}
	if c.AcceptLoss {
		if err := v.GiveUp(ctx, stores.(store.Burier), found); err != nil {
			return err
		}
	}
	done := "Nothing is left to give up."
	if lines != nil {
		done = "The log now records the loss of:\n" + strings.Join(lines, "\n")
	}
	if left := whatIsLeft(found); left != nil {
		if lines != nil {
			con.note("%s", done)
		}
		return left
	}
	type loss struct {
		First    uint64 `json:"first"`
		Last     uint64 `json:"last"`
		FreesIDs bool   `json:"frees_ids"`
	}
	segments := []loss{}
	for _, l := range losses {
		segments = append(segments, loss(l))
	}
	con.result(map[string]any{"segments": segments, "jobs": len(found.Jobs)}, "%s", done)
	return nil
}

// survey returns the first segment to search, and the time of the last backup.
func (c *giveUpCmd) survey(ctx context.Context, stores store.Store) (first uint64, backedUp time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	if database, ok := stores.(*external.Store); ok && c.AcceptLoss {
		if err := database.PropUpHead(ctx); err != nil {
			return 0, backedUp, err
		}
	}
	head, err := stores.Head(ctx)
	if err == nil && !c.From.start.IsZero() {
		first, err = store.FirstAt(ctx, stores, head, c.From.start)
	}
	if err == nil {
		backedUp, err = store.LastBackup(ctx, stores, store.AnyBackup)
	}
	return first, backedUp, err
}

func describeLosses(losses []store.Loss, jobs []store.JobStatus) (lines []string) {
	for _, l := range losses {
		ids := "stay spent"
		if l.FreesIDs {
			ids = "are unknown, and so become free"
		}
		lines = append(lines, fmt.Sprintf("  segments %d to %d, whose IDs %s", l.First, l.Last, ids))
	}
	for _, j := range jobs {
		lines = append(lines, fmt.Sprintf("  the inputs of %d lines of a job of %s, accepted at %s", j.Lines-j.Done-j.Failed, j.Key.Tenant, j.Accepted.Format(time.RFC3339)))
	}
	return lines
}

// whatIsLeft says which losses can't be given up.
func whatIsLeft(found vault.Losses) (left error) {
	if found.Headless > 0 {
		left = fmt.Errorf("segment %d has lost its header too, without which the log can't go on: "+
			"put it back, restore a backup, or give up all from there on as docs/guides/recovery.md says", found.Headless)
	}
	for _, j := range found.Busy {
		left = errors.Join(left, fmt.Errorf("a job of %s has lost a piece, and has others whose lines can still end: run this again once they have", j.Key.Tenant))
	}
	return left
}
