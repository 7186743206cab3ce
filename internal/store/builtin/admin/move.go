package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store/builtin/backup"
	"github.com/sliceproof/sliceproof/internal/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
)

// A Move takes a cluster from its built-in stores to other storage, by way of a backup.
//
// A stopped store's folder can't show what the store holds, since the store may have run from another disk since. So
// the move asks the running stores. Once the backup is loaded, they commit a seal, on condition that they have promised
// nothing after the backup. That one entry of their log shows both that nothing is left out and that nothing will follow.
type Move struct {
	Admin  *cluster.Config
	Backup *backup.Manifest
	// Without names gateways that the operator knows to be switched off.
	Without []string
	// AcceptLoss takes the operator's word in place of the seal. The stores must then be stopped, and those in Here
	// are kept from starting.
	AcceptLoss bool
	Here       []*cluster.Config
}

// Run calls load, which copies the backup to the new storage. If Run succeeds, that storage may take the stores' place.
// It may be run again after an interruption. load is told if an earlier run has sealed the stores, since gateways may
// then have served from the storage that that run loaded.
func (m Move) Run(ctx context.Context, load func(sealed bool) error) error {
	if err := checkNames(m.Admin, m.Without); err != nil {
		return err
	}
	credentials, err := rpc.LoadCredentials(m.Admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	if m.AcceptLoss {
		return m.abandon(ctx, credentials, func() error { return load(false) })
	}
	sealed, err := m.seal(ctx, credentials, true)
	if err != nil {
		return err
	}
	if err := load(sealed); err != nil {
		return err
	}
	if _, err := m.seal(ctx, credentials, false); err != nil {
		return fmt.Errorf("the move is not complete: %w", err)
	}
	return nil
}

func (m Move) seal(ctx context.Context, credentials *rpc.Credentials, onlyAsk bool) (sealed bool, err error) {
	if err := m.checkStopped(ctx, credentials, nil); err != nil {
		return false, err
	}
	request := &member.SealRequest{Seal: state.SealAt(m.Backup.Meta), OnlyAsk: onlyAsk}
	for start := time.Now(); time.Since(start) < backupPatience && ctx.Err() == nil; process.Sleep(ctx, 200*time.Millisecond) {
		allOff := true
		for _, peer := range credentials.Stores() {
			asking, cancel := context.WithTimeout(ctx, 5*time.Second)
			var reply *member.SealReply
			reply, err = member.SealCall.Call(asking, credentials, peer, request)
			cancel()
			switch {
			case err != nil:
				allOff = allOff && isOff(err)
			case reply.Fits:
				return reply.Sealed, nil
			case reply.Behind:
				return false, errors.New("the stores lack what the backup holds, so they run from old disks: keep this backup, " +
					"start them where they last ran, and run this again; or if those disks are lost, stop the stores and add --accept-loss")
			default:
				return false, errors.New("the stores have changed since the backup: bring it up to date, and run this again; " +
					"or to undo what came after it, stop the stores and add --accept-loss")
			}
		}
		if allOff && onlyAsk { // nothing has been copied yet, so a refusal wastes no work
			break
		}
	}
	return false, fmt.Errorf("only a quorum of running stores can show that the backup lacks nothing, and none answers (%v): "+
		"start the stores where they last ran, and run this again; or if they are lost, add --accept-loss", errors.Join(err, ctx.Err()))
}

// abandon checks twice, since the loading may take hours, and a store may be started elsewhere meanwhile.
func (m Move) abandon(ctx context.Context, credentials *rpc.Credentials, load func() error) error {
	for _, config := range m.Here {
		lock, err := durable.LockFolder(config.Data)
		if err != nil {
			return fmt.Errorf("%w: with --accept-loss, stop every store first", err)
		}
		defer lock.Close()
	}
	if err := m.checkStopped(ctx, credentials, credentials.Stores()); err != nil {
		return err
	}
	if err := load(); err != nil {
		return err
	}
	if err := m.checkStopped(ctx, credentials, credentials.Stores()); err != nil {
		return fmt.Errorf("the cluster has not been moved: %w", err)
	}
	for _, config := range m.Here {
		if err := backup.Retire(config); err != nil {
			return err
		}
	}
	return nil
}
