package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// A key is replaced in two steps (docs/design/keys.md). ReplaceKey adds the new one, and RetireKey drops the old one once
// every node has the new. Each step changes the operator's keyring, makes the nodes' keys.json from that,
// and sends the files to the running nodes. Either may be interrupted and run again.

// A KeyKind is something that can be replaced.
type KeyKind string

const (
	Authority      KeyKind = "authority"
	Certificates   KeyKind = "certificates"
	AdminToken     KeyKind = "admin-token"
	EnrolmentToken KeyKind = "enrolment-token"
	LogKey         KeyKind = "log-key"
	MasterKey      KeyKind = "master-key"
)

// Untold says, for each node that does not have its new keys, why not.
type Untold map[string]error

func (u Untold) Error() string {
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(u)) {
		lines = append(lines, fmt.Sprintf("%s does not have its new keys: %v", name, u[name]))
	}
	return strings.Join(lines, "\n")
}

// ReplaceKey makes a new key of a kind, and leaves the old one working. Certificates are renewed
// for the named nodes, or with no names for all and for the operator.
func ReplaceKey(ctx context.Context, dir string, kind KeyKind, names []string) (untold Untold, err error) {
	err = editKeys(dir, kind, names, func(k *keyring, holders []*cluster.Config) error {
		if err := k.replace(ctx, kind); err != nil {
			return err
		}
		var err error
		untold, err = k.distribute(ctx, holders, kind == Certificates)
		if err != nil || len(names) == 0 {
			return err
		}
		// The gateways hear of every step, since it is they who are asked whether a folder is an old copy.
		others, err := k.holders(AdminToken, nil)
		if err != nil {
			return err
		}
		others = slices.DeleteFunc(others, func(c *cluster.Config) bool { return c.Role != cluster.Gateway || slices.Contains(names, c.Name) })
		behind, err := k.distribute(ctx, others, false)
		maps.Copy(untold, behind)
		return err
	})
	return untold, err
}

// RetireKey stops every earlier key of a kind from working. Unless forced, it returns Untold as its
// error and retires nothing while a node lacks the new key, since that node would be shut out.
func RetireKey(ctx context.Context, dir string, kind KeyKind, force bool) (Untold, error) {
	return retireKey(ctx, dir, kind, force, func(k *keyring) error { return k.retire(kind) })
}

func retireKey(ctx context.Context, dir string, kind KeyKind, force bool, retire func(*keyring) error) (untold Untold, err error) {
	err = editKeys(dir, kind, nil, func(k *keyring, holders []*cluster.Config) error {
		if err := k.checkNewest(kind); err != nil {
			return err
		}
		if err := k.survey(ctx).forKeys(); err != nil {
			return err
		}
		behind, err := k.distribute(ctx, holders, false)
		if err != nil {
			return err
		}
		if len(behind) > 0 && !force {
			return behind
		}
		if err := retire(k); err != nil {
			return err
		}
		untold, err = k.distribute(ctx, holders, false)
		return err
	})
	return untold, err
}

// editKeys gives change the keyring, and the configurations of those who hold a kind of key.
func editKeys(dir string, kind KeyKind, names []string, change func(*keyring, []*cluster.Config) error) error {
	return Edit(dir, func(l *Layout) error {
		k, err := loadKeyring(dir, l)
		if err != nil {
			return err
		}
		holders, err := k.holders(kind, names)
		if err != nil {
			return err
		}
		return change(k, holders)
	})
}

// holders returns the configurations of the named holders of a kind of key, or of all its holders if there are no
// names.
func (k *keyring) holders(kind KeyKind, names []string) (holders []*cluster.Config, _ error) {
	all := []string{string(cluster.Admin), cluster.Replica}
	for _, n := range k.layout.Nodes {
		if kind == Authority || kind == Certificates || n.Role == cluster.Gateway || kind == MasterKey && holdsMasterKey(n.Role) {
			all = append(all, n.Name)
		}
	}
	if len(names) == 0 {
		names = all
	}
	for _, name := range names {
		if !slices.Contains(all, name) {
			return nil, fmt.Errorf("cluster.json has no node named %s", name)
		}
		c, err := cluster.LoadConfig(filepath.Join(k.dir, name, cluster.ConfigFile))
		if err != nil {
			return nil, err
		}
		holders = append(holders, c)
	}
	return holders, nil
}

// replace has the new key in all of the operator's files before any node is given it. Until then Replacing keeps
// RetireKey from taking the old key for the new. It succeeds only if this very call has made a key.
func (k *keyring) replace(ctx context.Context, kind KeyKind) error {
	if kind == Certificates {
		survey := k.survey(ctx)
		if err := cmp.Or(survey.forKeys(), survey.clock); err != nil {
			return err
		}
		k.secrets.Step() // or an older copy of the folder would put the old certificates back
		return k.saveSecrets()
	}
	interrupted := slices.Contains(k.secrets.Replacing, kind)
	others := slices.DeleteFunc(slices.Clone(k.secrets.Replacing), func(other KeyKind) bool { return other == kind })
	k.secrets.Replacing = append(others, kind)
	if err := k.saveSecrets(); err != nil {
		return err
	}
	survey := k.survey(ctx)
	if err := survey.forKeys(); err != nil {
		return err
	}
	// Running the command again must never be what shuts out the holders of an older ca.pem.
	unfinished := kind == Authority && survey.authority == nil && k.authority.IsNewest() && len(k.authority.Trusted) > 1 && k.authority.ChainIsFull()
	var refusal error
	if kind == Authority && survey.clock != nil {
		refusal = survey.clock
	} else if unfinished && !interrupted {
		refusal = errUnfinished
	}
	if refusal != nil {
		if !interrupted {
			k.secrets.Replacing = others
		}
		return errors.Join(refusal, k.saveSecrets())
	}
	k.secrets.Step()
	k.secrets.Renew(k.keys())
	if !unfinished {
		if err := k.add(kind); err != nil {
			return err
		}
	}
	if err := k.layout.save(k.dir); err != nil {
		return err
	}
	k.secrets.Replacing = others
	if unfinished { // The files agree again. The interrupted run may not have made this key, or it may have been stolen since.
		return errors.Join(errUnfinished, k.saveSecrets())
	}
	return k.saveSecrets()
}

var errUnfinished = errors.New("no new authority was made, since the last replacement is not finished, and a further one would shut out " +
	"the oldest copies of ca.pem that still work: finish it with 'keys retire authority', and then, if ca.key may have been stolen, run this again")

func (k *keyring) add(kind KeyKind) (err error) {
	switch l := k.layout; kind {
	case Authority:
		k.authority, err = pki.NewAuthority(k.dir, k.authority)
	case AdminToken:
		l.AdminToken = addToken(&k.secrets.AdminTokens)
	case EnrolmentToken:
		l.EnrolmentToken = addToken(&k.secrets.EnrolmentTokens)
	case LogKey:
		// The name stays, and with it the checkpoints' origin: it is the same log.
		name, _, _ := strings.Cut(l.LogKey, "+")
		l.RetiredLogKeys = slices.Insert(l.RetiredLogKeys, 0, l.LogKey)
		l.LogKey, err = k.addLogKey(name)
	}
	if err != nil {
		return err
	}
	return k.saveSecrets()
}

// retire drops every key of a kind but the newest. Call checkNewest first.
func (k *keyring) retire(kind KeyKind) error {
	before := k.keys().Fingerprints()
	switch s := &k.secrets; kind {
	case Authority:
		k.authority.Trusted = k.authority.Trusted[:1]
	case AdminToken:
		s.AdminTokens = []string{cluster.HashToken(k.layout.AdminToken)}
	case EnrolmentToken:
		s.EnrolmentTokens = []string{cluster.HashToken(k.layout.EnrolmentToken)}
	case LogKey:
		s.LogKeys = s.LogKeys[len(s.LogKeys)-1:]
	}
	kept := k.keys().Fingerprints()
	var notices []string
	for _, key := range before {
		if !slices.Contains(kept, key) {
			notices = append(notices, k.secrets.Of(key).Retire(key))
		}
	}
	if len(notices) == 0 {
		return nil
	}
	k.secrets.Step(notices...)
	if err := k.saveSecrets(); err != nil || kind != Authority {
		return err
	}
	return k.authority.Retire(k.dir)
}

// checkNewest refuses a folder in which one file has been put back from an earlier time, since retire would then keep
// the old key and drop the new.
func (k *keyring) checkNewest(kind KeyKind) error {
	s, l := k.secrets, k.layout
	last := func(hashes []string, token string) bool {
		return len(hashes) > 0 && hashes[len(hashes)-1] == cluster.HashToken(token)
	}
	switch {
	case slices.Contains(s.Replacing, kind):
		return fmt.Errorf("the last replacement was interrupted, so nothing was retired: run 'keys replace %s' again", kind)
	case kind == Authority && !k.authority.IsNewest(),
		kind == AdminToken && !last(s.AdminTokens, l.AdminToken),
		kind == EnrolmentToken && !last(s.EnrolmentTokens, l.EnrolmentToken),
		kind == LogKey && (len(s.LogKeys) == 0 || !s.LogKeys[len(s.LogKeys)-1].Matches(l.LogKey)):
		return fmt.Errorf("the files in %s disagree on the newest %s, so nothing was retired: run 'keys replace %[2]s' again", k.dir, kind)
	}
	return nil
}

// distribute writes each holder's keys.json, and sends it to the running node.
func (k *keyring) distribute(ctx context.Context, holders []*cluster.Config, renew bool) (Untold, error) {
	for _, c := range holders {
		if err := k.writeKeys(c, c.Keys, renew); err != nil {
			return nil, err
		}
	}
	untold, err := callNodes(ctx, k.dir, holders, func(ctx context.Context, admin *rpc.Credentials, c *cluster.Config) error {
		file, err := os.ReadFile(c.Keys)
		if err == nil {
			_, err = rpc.SetKeysCall.Call(ctx, admin, c.Self(), &file)
		}
		return err
	})
	for _, c := range holders {
		if c.Role != cluster.Prover && errors.Is(untold[c.Name], rpc.ErrOldCopy) { // a prover could say that to obstruct
			return nil, fmt.Errorf("%s has seen a change that %s lacks, so %w", c.Name, k.dir, ErrOldCopy)
		}
	}
	return untold, err
}

// callNodes makes a call as the operator to each holder that has an address, and returns those for which it failed.
func callNodes(ctx context.Context, dir string, holders []*cluster.Config, call func(context.Context, *rpc.Credentials, *cluster.Config) error) (Untold, error) {
	config, err := LoadAdmin(dir)
	if err != nil {
		return nil, err
	}
	admin, err := rpc.LoadCredentials(config)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	failed := Untold{}
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(128)
	for _, c := range holders {
		if c.Addr == "" {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			if err := call(ctx, admin, c); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failed[c.Name] = err
			}
			return nil
		})
	}
	calls.Wait()
	return failed, nil
}
