package deploy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// Replace gives a store that is gone for good a new certificate and, unless host is
// empty, a new address, and tells the other stores and the gateways. It returns the
// node to start, and the names of the nodes that could not be told: a store hears from
// the others, but a gateway's folder in dir must be copied to its host.
func Replace(ctx context.Context, dir, name, host string, port int) (_ *Node, untold []string, _ error) {
	unlock, err := durable.LockDir(dir) // as Edit does, which would save cluster.json only once every node is told
	if err != nil {
		return nil, nil, err
	}
	defer unlock()
	l, err := Load(dir)
	if err != nil {
		return nil, nil, err
	}
	i := slices.IndexFunc(l.Nodes, func(n Node) bool { return n.Name == name && n.Role == cluster.Store })
	if i < 0 {
		return nil, nil, fmt.Errorf("there is no store named %s", name)
	}
	admin, err := LoadAdmin(dir)
	if err != nil {
		return nil, nil, err
	}
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return nil, nil, err
	}
	defer credentials.Close()
	peer := admin.Stores[slices.IndexFunc(admin.Stores, func(p cluster.Peer) bool { return p.Name == name })]
	if callWithin(ctx, 3*time.Second, rpc.PingCall, credentials, peer, struct{}{}) == nil {
		return nil, nil, fmt.Errorf("%s is running: stop it first", name)
	}

	keys, err := loadKeyring(dir, l)
	if err != nil {
		return nil, nil, err
	}
	if err := keys.survey(ctx).forNode(); err != nil {
		return nil, nil, err
	}

	folder, err := filepath.Abs(filepath.Join(dir, name))
	if err != nil {
		return nil, nil, err
	}
	// A store that runs from this very folder would take up its successor's keys.
	if mayHold(filepath.Join(folder, "data"), durable.LockName) {
		lock, err := durable.LockFolder(filepath.Join(folder, "data"))
		if err != nil {
			return nil, nil, fmt.Errorf("%w: end that process, and keep its supervisor from starting it again", err)
		}
		defer lock.Close()
	}
	c := &cluster.Config{
		Name: name, Role: cluster.Store, Zone: l.Nodes[i].Zone, Data: "data", Deadline: admin.Deadline, Gateways: admin.Gateways,
		Cluster: admin.Cluster, Cold: admin.Cold, Addr: moveAddr(peer.Addr, host, port),
	}
	_, portText, _ := net.SplitHostPort(c.Addr)
	port, _ = strconv.Atoi(portText)
	c.Listen, c.MetricsListen = BindAddr(c.Addr), BindAddr(moveAddr(c.Addr, "", port+1))
	var old cluster.Config
	if cluster.ReadJSON(filepath.Join(folder, cluster.ConfigFile), &old) == nil && old.Addr == c.Addr {
		c.Listen, c.MetricsListen = old.Listen, old.MetricsListen
	}
	// The generation follows the clock, so that an old copy of dir can't give two machines the same.
	peer.Addr, peer.Generation = c.Addr, max(peer.Generation+1, int(time.Now().UnixMilli()))
	peer.Signature = keys.secrets.SignSuccessor(keys.authority.Trusted, peer)
	c.Stores = cluster.WithStore(admin.Stores, peer)
	// The operator's copy of the folder still has the marker that Init left there.
	if err := os.Remove(filepath.Join(folder, c.Data, cluster.FoundingMarker)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, nil, err
	}
	if err := errors.Join(cluster.SaveStore(admin.Path, peer), keys.writeNode(c, folder)); err != nil {
		return nil, nil, err
	}
	l.Nodes[i] = nodeOf(c, folder, l.Nodes[i].Argv[0])
	if err := l.save(dir); err != nil {
		return nil, nil, err
	}

	for _, other := range slices.Concat(admin.Stores, admin.Gateways, admin.Schedulers) {
		if other.Name == name {
			continue
		}
		if err := cluster.SaveStore(filepath.Join(dir, other.Name, cluster.ConfigFile), peer); err != nil {
			return nil, nil, err
		}
		if err := callWithin(ctx, 10*time.Second, rpc.ReplacedCall, credentials, other, peer); errors.Is(err, rpc.ErrSuperseded) {
			return nil, nil, fmt.Errorf("%s: %w, so use the newest copy of %s, and check this machine's clock", other.Name, err, dir)
		} else if err != nil {
			untold = append(untold, other.Name)
		}
	}
	return &l.Nodes[i], untold, nil
}

func callWithin[Request any](ctx context.Context, limit time.Duration, m rpc.Method[Request, struct{}], c *rpc.Credentials, to cluster.Peer, request Request) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := m.Call(ctx, c, to, &request)
	return err
}

// moveAddr changes an address's host and port, where they are given.
func moveAddr(addr, host string, port int) string {
	oldHost, portText, _ := net.SplitHostPort(addr)
	if host == "" {
		host = oldHost
	}
	if port != 0 {
		portText = strconv.Itoa(port)
	}
	return net.JoinHostPort(host, portText)
}
