package main

// Only the operator's machine has the old cluster's folder, the user's copy of the revocations, and the master keys. A store's host that
// decided a restore by itself would undo an erasure, or take a backup that is not the last. So `restore --for-hosts` settles the terms
// there, by the same code as a restore on one machine, and cluster.json carries them to the hosts.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
)

// terms are what a restore adds to its backup.
type terms struct {
	// Of is the backup's cluster, and Taken its time.
	Of    string    `json:"cluster"`
	Taken time.Time `json:"taken"`
	// Keeps is --keep-tokens.
	Keeps bool `json:"keep_tokens"`
	// Since has the restrictions that have been made since the backup.
	Since store.Tokens `json:"since"`
	// Issued and Ended are history.Manifest's IssuedInNew and EndedInNew.
	Issued map[string]string `json:"issued,omitempty"`
	Ended  map[string]bool   `json:"ended,omitempty"`
	// IsLast says that --for-hosts found the old cluster stopped, with nothing that the backup lacks.
	IsLast bool `json:"is_last,omitempty"`
}

func (r *restoration) settleTerms(ctx context.Context) (err error) {
	r.terms = terms{Of: r.held.Cluster, Taken: r.held.Taken, Keeps: r.KeepTokens}
	decides := r.together() || r.ForHosts
	if !decides {
		if err := r.takeNotedTerms(); err != nil {
			return err
		}
	}
	if err := r.checkLast(ctx); err != nil {
		return err
	}
	if !r.isOwn() {
		if err := r.checkSettings(decides); err != nil {
			return err
		}
	}
	remembered, err := access.Remembered(r.Dir, r.held)
	if err != nil && !r.AcceptLoss {
		return fmt.Errorf("%w; or to do without its list of revocations, add --accept-loss", err)
	}
	r.erasures = access.ListedErasures(r.Dir, r.held)
	if err := r.fitKeys(ctx); err != nil {
		return err
	}
	inherited, ended := access.Inherited(ctx, r.Dir, r.held)
	r.Since.Merge(remembered)
	if r.Since.Merge(inherited); !r.AsOf.end.IsZero() {
		r.Since.Merge(access.Tightened(ctx, r.Dir, r.held, r.Since))
		warnOfLaterLimits(r.con, r.held, r.Since)
	}
	if r.Ended == nil {
		r.Ended = ended
	}
	if decides && !r.isOwn() {
		if r.Issued, r.unkept, err = access.Carry(r.Dir, r.held, r.Since, r.KeepTokens); err != nil {
			return err
		}
	}
	if !r.ForHosts {
		return nil
	}
	r.IsLast = !r.AcceptLoss
	return deploy.Edit(r.Dir, func(l *deploy.Layout) (err error) {
		l.ForHosts, err = json.Marshal(r.terms)
		return err
	})
}

// takeNotedTerms refuses those of another cluster's backup unless they are for this very restore, since all stores must get the same tokens.
func (r *restoration) takeNotedTerms() error {
	var noted terms
	if layout, err := deploy.Load(r.Dir); err == nil && layout.ForHosts != nil { // a store's host need not have it
		if err := json.Unmarshal(layout.ForHosts, &noted); err != nil {
			return fmt.Errorf("%s: %w", deploy.LayoutFile, err)
		}
	}
	fits := noted.Of == r.Of && noted.Taken.Equal(r.Taken) && noted.Keeps == r.Keeps
	switch {
	case fits:
		r.terms = noted
	case !r.isOwn() && (r.KeepTokens || noted.Of != ""):
		return usageError(errors.New("in the operator's folder, first run `restore --for-hosts` with the same backup, --as-of and --keep-tokens " +
			"as here, and copy its cluster.json here"))
	case noted.Of == r.Of:
		r.Since = noted.Since
	}
	return nil
}

func (r *restoration) checkLast(ctx context.Context) error {
	if r.isOwn() || r.AcceptLoss || r.IsLast {
		return nil
	}
	if err := r.checkNothingIsLeftOut(ctx); err != nil {
		return fmt.Errorf("%w, and run this again; or to leave out whatever came after the backup, add --accept-loss", err)
	}
	return nil
}

// checkNothingIsLeftOut asks the cluster that was named to `init --from`, if there is one.
func (r *restoration) checkNothingIsLeftOut(ctx context.Context) error {
	layout, err := deploy.Load(r.Dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && layout.From == "" {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: put it back", err)
	}
	old, err := deploy.LoadAdmin(layout.From)
	switch {
	case err != nil:
		err = fmt.Errorf("%w: put it back, or where it is run `restore --for-hosts`, and copy that cluster.json here", err)
	case old.Cluster != r.backup.Incarnation.Cluster:
		err = fmt.Errorf("%s is not its backup: name one that is", r.Backup)
	default:
		err = withStorage(old, func(storage history.Storage, credentials *rpc.Credentials) error {
			if err := admin.CheckGatewaysOff(ctx, old, credentials); err != nil {
				return err
			} else if admin.StoresAreOff(ctx, old) {
				return errors.New("its storage can't show that the backup lacks nothing, since no store is running: start it")
			}
			return r.backup.CheckLast(ctx, storage)
		})
	}
	if err != nil {
		return fmt.Errorf("the old cluster, in %s: %w", layout.From, err)
	}
	return nil
}

// fitKeys makes sure that the cluster will be able to read the backup, and gives no node the backup's master key. Stores that
// are not restored together must all get one keyring, so cluster.json carries that to their hosts.
func (r *restoration) fitKeys(ctx context.Context) error {
	m, operator := r.backup, r.operator
	record := m.Inventory.Keyring
	given, err := readMasterKey(r.MasterKey)
	if err != nil {
		return err
	}
	layout, _ := deploy.Load(r.Dir) // a store's host need not have it
	layout, name := cmp.Or(layout, new(deploy.Layout)), fmt.Sprintf("%x", sha256.Sum256(record.Wrapped))
	switch {
	case layout.Keyrings[name] != nil:
		if err := codec.Unmarshal(layout.Keyrings[name], &m.Inventory.Keyring); err != nil || operator == nil {
			return err
		}
		record = m.Inventory.Keyring
	case operator == nil && record.Serial > 0 && (given != nil || m.Time.Before(layout.MasterKeySince)):
		return errors.New("the backup is from before the present master key, which this host lacks. In the operator's folder, first run `restore --for-hosts`, " +
			"with --master-key if the backup had one. Then copy its cluster.json here, and run this again without --master-key")
	case operator == nil:
		return nil
	}
	m.Inventory.Keyring, err = fitKeyring(record, operator, given, access.RetiredMasterKeys(ctx, layout, r.held))
	if err != nil || record.Serial == 0 || !r.ForHosts && (r.together() || m.Inventory.Keyring.Serial == record.Serial) {
		return err
	}
	r.con.note("Copy cluster.json to each store's host before you restore there, since it now has the backup's keyring.")
	return deploy.Edit(r.Dir, func(l *deploy.Layout) error {
		l.Keyrings = map[string][]byte{name: codec.Marshal(m.Inventory.Keyring)}
		return nil
	})
}

// checkSettings says what a new cluster will not get of a backup's cluster. It starts no deletion that nobody has asked for,
// since the retention may have been lengthened after the backup.
func (r *restoration) checkSettings(inOperatorsFolder bool) error {
	own, old, err := access.CheckRetention(r.Dir, r.held)
	if err != nil || !inOperatorsFolder {
		return err
	}
	describe := func(retention time.Duration) string {
		if retention == 0 {
			return "none"
		}
		return cluster.Duration{Duration: retention}.String()
	}
	if own != old {
		r.con.note("warning: the backup's cluster had the retention %s, and this one has %s. To change that, set `retention` in the node.json "+
			"of each gateway and scheduler before you start them.", describe(old), describe(own))
	}
	if access.LacksFirstTokens(r.Dir, r.held) {
		r.con.note("warning: a backup from before 0.3.0 lacks the tenants that its cluster was laid out with, so those keep no token, and may get no new one. " +
			"Lay this cluster out with --from, or give each a token with `tenant add`.")
	}
	return nil
}
