package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
)

func init() {
	commands = append(commands, &struct {
		Store struct {
			Replace replaceCmd `cmd:"" logged:"" help:"Replace a store that is gone for good."`
			GoOn    goOnCmd    `cmd:"" logged:"" help:"Restart a waiting cluster without the stores that it waits for, or on stores or a database that have gone back. May lose data."`
			GiveUp  giveUpCmd  `cmd:"" logged:"" help:"Find the segments and jobs' pieces that have no copy left, and record their loss in the log."`
			Migrate migrateCmd `cmd:"" logged:"" help:"With the nodes stopped, bring a cluster of an earlier release up to this one. Prints the new commitments."`
		} `cmd:"" group:"operators" help:"Deal with stores that won't come back, and with upgrades."`
	}{})
}

type replaceCmd struct {
	Name string `arg:"" help:"The store, such as store-2. Its successor has the same name."`
	Dir  string `required:"" type:"path" help:"The cluster's folder."`
	Host string `help:"The successor's host. Default: the same."`
	Port int    `help:"Its port; the next is for metrics. Default: the same."`
}

func (c *replaceCmd) Run(ctx context.Context, con *console) error {
	if c.Port < 0 || c.Port >= 65535 {
		return usageError(errors.New("--port is out of range"))
	}
	operator, unlock, err := lockAdmin(c.Dir) // so that each replacement counts the one before
	if err != nil {
		return err
	}
	defer unlock()
	if err := admin.CheckReplaceable(ctx, operator, c.Name); err != nil {
		return err
	}
	if err := deploy.UseThisProgram(c.Dir); err != nil {
		return err
	}
	n, untold, err := deploy.Replace(ctx, c.Dir, c.Name, c.Host, c.Port)
	if err != nil {
		return err
	}
	state := "is shut out"
	if len(untold) > 0 {
		state = "is shut out by the nodes that answered"
		con.note("No answer from %s. A store hears of it from the other stores. For a gateway, copy node.json from its folder in %s to its host, and restart it if it is running.",
			strings.Join(untold, ", "), c.Dir)
	}
	con.result(map[string]any{"node": n, "untold": untold},
		"The old %s %s. With the folder %s on %s, run:\n  %s\nIt copies everything from the other stores, and then votes.",
		n.Name, state, filepath.Dir(n.Config), n.Host, strings.Join(n.Argv, " "))
	return nil
}

type goOnCmd struct {
	Dir       string   `required:"" type:"path" help:"The cluster's folder."`
	Without   []string `placeholder:"NODE" help:"The stores that don't answer."`
	MasterKey string   `type:"path" placeholder:"FILE" help:"The master key of the time to which the storage has gone back, if the cluster now has another."`
	// AcceptLoss brings back a cluster that can't regain its quorum, which is a gain that has no figure. It is off because what only
	// the missing stores knew is lost. Turn it on once those stores are gone for good, and switched off. See journal/incarnations.md
	// and journal/bugs/fixed/S3-go-on-left-the-longest-archive-out.md.
	AcceptLoss bool `help:"Confirm that whatever only the missing or emptied stores knew may be lost."`
}

func (c *goOnCmd) Run(ctx context.Context, con *console) (failure error) {
	if !c.AcceptLoss {
		return usageError(errors.New("this can lose accepted requests and results: read docs/guides/recovery.md, and add --accept-loss"))
	}
	operator, err := loadAdmin(c.Dir)
	if err != nil {
		return err
	}
	defer func() {
		if failure == nil {
			warnOfUndoneDeletions(con)
		}
	}()
	given, err := readMasterKey(c.MasterKey)
	if err != nil {
		return err
	}
	if operator.External != nil {
		return goOnExternal(ctx, con, operator, c.Without, func() error {
			_, err := c.finish(ctx, con, operator, given)
			if err == nil {
				err = c.forgetUndoneLosses(ctx, con)
			}
			return err
		})
	}
	refusal := admin.GoOn(ctx, operator, c.Without)
	if errors.Is(refusal, store.ErrUnavailable) {
		return unreachableError(refusal)
	} else if refusal != nil {
		if refusal = fmt.Errorf("the stores have not gone on: %w", refusal); !admin.Health(ctx, operator).Ready {
			return refusal
		}
	}
	// Stores that have a quorum already may owe that to a go-on that was interrupted.
	refitted, err := c.finish(ctx, con, operator, given)
	if err != nil {
		return err
	}
	switch err := c.forgetUndoneLosses(ctx, con); {
	case err != nil || refusal != nil && !refitted:
		return cmp.Or(err, refusal)
	case refusal != nil:
		con.result(map[string]any{"without": c.Without}, "The stored keys are now under the cluster's master key. "+
			"Start the gateways, and run this again if `status` says that the stores have gone back.")
	default:
		con.result(map[string]any{"without": c.Without}, "A majority of the stores have started from the best log among them, and have a quorum.")
	}
	return nil
}

func (c *goOnCmd) forgetUndoneLosses(ctx context.Context, con *console) error {
	undone, err := access.ForgetUndoneLosses(ctx, c.Dir)
	if err != nil {
		return unreachableError(fmt.Errorf("the stores have gone on, but their record of losses is unchecked, so run this again: %w", err))
	}
	if undone {
		con.note("warning: the log no longer has the notice of some losses. Run `store give-up` again.")
	}
	return nil
}

var errAllWentBack = errors.New("the stores have gone on, but they and this folder have gone back to a master key that has been retired. " +
	"Run this again from the newest folder. If that is lost, start every node and run `keys replace master-key` before tenants send anything")

// finish gives storage that has gone back the later revocations and master key. It reports whether that lacked the key.
func (c *goOnCmd) finish(ctx context.Context, con *console, operator *cluster.Config, given []pki.MasterKey) (refitted bool, err error) {
	if err = access.RevokeAgain(ctx, c.Dir); err != nil {
		return false, unreachableError(fmt.Errorf("the stores have gone on, but may have lost revocations, so run this again: %w", err))
	}
	refitted, err = access.FitKeyring(ctx, c.Dir, func(stored store.Keyring, retired []string) (store.Keyring, error) {
		fitted, err := fitStoredKeyring(stored, operator, given, retired)
		if errors.Is(err, errOldFolder) {
			if _, locked := fitKeyring(stored, operator, nil, nil); locked == nil {
				err = errAllWentBack
			}
		}
		return fitted, err
	})
	if errors.Is(err, errOldFolder) { // so the storage has not gone back past it
		con.note("warning: this folder is an old copy, whose master key has been retired. The stored keys are left as they are.")
	} else if errors.Is(err, errAllWentBack) {
		return false, err
	} else if errors.Is(err, store.ErrUnavailable) {
		return false, unreachableError(fmt.Errorf("the stores have gone on, but their keys are unchecked, so run this again: %w", err))
	} else if err != nil {
		return false, fmt.Errorf("the stores have gone on, but this folder's master key does not open their data: %w", err)
	}
	return refitted, nil
}
