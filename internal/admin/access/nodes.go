package access

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// AddNode is deploy.Add, under a name that no copy of the folder has given out or revoked. It tells the stores, from which the
// running nodes hear of it. If they don't answer, unchecked says why: the name is then new only to this folder, and only the
// configurations there list it.
func AddNode(ctx context.Context, dir string, role cluster.Role, at deploy.Place) (n deploy.Node, unchecked, err error) {
	brief, cancel := context.WithTimeout(ctx, briefPatience)
	defer cancel()
	known, unchecked := tellStores(brief, dir, store.Tokens{})
	taken := func(name string) bool {
		return known != nil && (known.Issued[store.NodeEntry(name)] != "" || known.Revoked[store.NodeEntry(name)])
	}
	claim := func(m cluster.Member) bool {
		change, entry := store.Adding(m), store.NodeEntry(m.Name)
		if unchecked == nil {
			known, unchecked = tellStores(ctx, dir, change)
		}
		return unchecked != nil || known.Issued[entry] == change.Issued[entry]
	}
	for {
		if n, err = deploy.AddIf(ctx, dir, role, at, taken, claim); !errors.Is(err, deploy.ErrNameTaken) {
			return n, unchecked, err
		}
	}
}

// RevokeNode revokes every certificate that a node has had, and takes it out of the layout. It returns as RevokeTenant does.
func RevokeNode(ctx context.Context, dir string, role cluster.Role, name string) error {
	var verdict error
	err := deploy.Remove(dir, role, name, func(l *deploy.Layout) error {
		verdict = revokeFrom(ctx, l, map[string]bool{store.NodeEntry(name): true})
		return unlessInForce(verdict)
	}, membersBeyond(ctx, dir, name)...)
	if err != nil || verdict != nil {
		return cmp.Or(err, verdict)
	}
	return waitOut(ctx, store.ProverLeaseEnd)
}

// membersBeyond returns those that the layout or the stores list, if a node's folder is missing. It may have been moved to its host,
// or made in a later copy.
func membersBeyond(ctx context.Context, dir, name string) (members []cluster.Member) {
	l, err := deploy.Load(dir)
	if _, absent := os.Stat(filepath.Join(dir, name, cluster.ConfigFile)); absent == nil || err != nil {
		return nil
	}
	if known, err := tellStores(ctx, dir, store.Tokens{}); err == nil {
		members = known.Roster().Members
	}
	for _, n := range l.Nodes {
		members = append(members, cluster.Member{Name: n.Name})
	}
	if l.Revoked[store.NodeEntry(name)] { // by an earlier run, which may not have made that final
		members = append(members, cluster.Member{Name: name})
	}
	return members
}
