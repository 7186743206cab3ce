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
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/backup"
	"github.com/sliceproof/sliceproof/internal/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
)

// A Move takes a cluster from its built-in stores to other storage, by way of a backup.
//
// A stopped store's folder can't show what the store holds, since the store may have run from another disk since. So
// the move asks the running stores. Once the backup is loaded, they commit a seal, on condition that they hold just
// what the backup does. That one entry of their log is the move's one decision. It shows that nothing is left out and that
// nothing will follow, and it names the destination, which must serve nobody until then. It can't be taken back.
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

// A Destination is the storage that takes the stores' place.
type Destination interface {
	// Load copies the backup in, and returns a name that no other storage has. It is given the name for which an earlier
	// run has sealed the stores, if any, since gateways may have served from there.
	Load(ctx context.Context, sealedFor string) (name string, _ error)
	// Open lets it serve. By then the stores can confirm nothing more.
	Open(context.Context) error
}

// Run may be called again after an interruption.
func (m Move) Run(ctx context.Context, to Destination) error {
	if err := checkNames(m.Admin, m.Without); err != nil {
		return err
	}
	credentials, err := rpc.LoadCredentials(m.Admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	if m.AcceptLoss {
		return m.abandon(ctx, credentials, to)
	}
	sealedFor, err := m.compare(ctx, credentials, false)
	if err != nil {
		return err
	}
	name, err := to.Load(ctx, sealedFor)
	if err != nil {
		return err
	}
	if err := m.seal(ctx, credentials, name); err != nil {
		return fmt.Errorf("the move is not complete: %w", err)
	}
	return to.Open(ctx)
}

// ErrSealedForOther means that the stores have been sealed for another destination.
var ErrSealedForOther = errors.New("another move has sealed the stores, for another database or bucket")

var errChanged = errors.New("the stores have changed since the backup: bring it up to date, and run this again; " +
	"or to undo what came after it, stop the stores and add --accept-loss")

// compare returns an error unless the stores hold just what the backup does. It also returns the destination for which
// they are sealed, if any.
func (m Move) compare(ctx context.Context, credentials *rpc.Credentials, loaded bool) (sealedFor string, _ error) {
	if err := m.checkStopped(ctx, credentials, nil); err != nil {
		return "", err
	}
	reply, err := askOfSeal(ctx, credentials, nil, loaded)
	if err != nil {
		return "", err
	}
	switch difference, err := backup.Compare(ctx, running{credentials, builtin.NewClient(m.Admin, credentials)}, m.Backup); {
	case err != nil:
		return "", fmt.Errorf("comparing the stores with the backup: %w", err)
	case difference.Lacks:
		return "", errors.New("the stores lack what the backup holds, as when they run from old disks: keep this backup, " +
			"start them where they last ran, and run this again; or if those disks are lost, stop the stores and add --accept-loss")
	case difference.Adds || reply.At.To("") != state.SealAt(m.Backup.Meta).To(""):
		return "", errChanged
	}
	return reply.At.Destination, nil
}

// seal compares again, since the loading may take hours, and the stores may have been started from other disks meanwhile.
func (m Move) seal(ctx context.Context, credentials *rpc.Credentials, destination string) error {
	if _, err := m.compare(ctx, credentials, true); err != nil {
		return err
	}
	seal := state.SealAt(m.Backup.Meta).To(destination)
	switch reply, err := askOfSeal(ctx, credentials, &seal, true); {
	case err != nil:
		return err
	case !reply.Sealed || reply.At.To(destination) != seal:
		return errChanged
	case reply.At != seal:
		return ErrSealedForOther
	}
	return nil
}

// askOfSeal waits for stores that are all switched off only if it is patient.
func askOfSeal(ctx context.Context, credentials *rpc.Credentials, commit *state.Seal, patient bool) (reply *member.SealReply, err error) {
	for start := time.Now(); time.Since(start) < backupPatience && ctx.Err() == nil; process.Sleep(ctx, 200*time.Millisecond) {
		allOff := true
		for _, peer := range credentials.Stores() {
			asking, cancel := context.WithTimeout(ctx, 5*time.Second)
			reply, err = member.SealCall.Call(asking, credentials, peer, &member.SealRequest{Commit: commit})
			if cancel(); err == nil {
				return reply, nil
			}
			allOff = allOff && isOff(err)
		}
		if allOff && !patient {
			break
		}
	}
	return nil, fmt.Errorf("only a quorum of running stores can show that the backup lacks nothing, and none answers (%v): "+
		"start the stores where they last ran, and run this again; or if they are lost, add --accept-loss", errors.Join(err, ctx.Err()))
}

// abandon checks twice, since the loading may take hours, and a store may be started elsewhere meanwhile.
func (m Move) abandon(ctx context.Context, credentials *rpc.Credentials, to Destination) error {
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
	if _, err := to.Load(ctx, ""); err != nil {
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
	return to.Open(ctx)
}
