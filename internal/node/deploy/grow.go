package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// Edit changes dir/cluster.json, unless change fails. Edits take turns, so that
// none is lost.
func Edit(dir string, change func(*Layout) error) error {
	return EditInSteps(dir, func(l *Layout, _ func() error) error { return change(l) })
}

// EditInSteps is Edit for a change that must save a part before it goes on.
func EditInSteps(dir string, change func(l *Layout, save func() error) error) error {
	unlock, err := durable.LockDir(dir)
	if err != nil {
		return err
	}
	defer unlock()
	l, err := Load(dir)
	if err != nil {
		return err
	}
	if err := change(l, func() error { return l.save(dir) }); err != nil {
		return err
	}
	return l.save(dir)
}

// A Place is where a new node goes. Its zero value is the next ports of loopback, in the zone that has fewest of the role.
type Place struct {
	Host, Zone string
	Port       int
}

// Add lays out one more node of any role but a store's. Its name is one that the folder has not used, and that is not taken.
func Add(ctx context.Context, dir string, role cluster.Role, at Place, taken func(name string) bool) (Node, error) {
	return AddIf(ctx, dir, role, at, taken, func(cluster.Member) bool { return true })
}

// ErrNameTaken means that another copy of the folder has just given the name out, and that nothing was added.
var ErrNameTaken = errors.New("the node's name has just been taken")

// AddIf is Add for a node that keeps its name only if claim says so. It has its folder by then, so that it could be revoked.
func AddIf(ctx context.Context, dir string, role cluster.Role, at Place, taken func(name string) bool, claim func(cluster.Member) bool) (n Node, _ error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return n, err
	}
	host := cmp.Or(at.Host, "127.0.0.1")
	err = Edit(dir, func(l *Layout) error {
		admin, err := LoadAdmin(dir) // under the lock, since each addition changes it
		if err != nil {
			return err
		}
		if local := isLoopback(hostOf(admin.Gateways[0].Addr)); local && !isLoopback(host) {
			return errors.New("this cluster is on loopback, where another host can't reach it")
		} else if !local && isLoopback(host) {
			return fmt.Errorf("this cluster is on several hosts, so the %s's host must be given", role)
		}
		keys, err := loadKeyring(dir, l)
		if err != nil {
			return err
		}
		survey := keys.survey(ctx)
		if err := cmp.Or(survey.forKeys(), survey.forNode()); err != nil {
			return err
		}
		name, err := l.nextName(dir, role, taken)
		if err != nil {
			return err
		}
		c := workerConfig(name, role, admin)
		if role.UsesStores() {
			if c, err = l.siblingConfig(name, role); err != nil {
				return err
			}
		}
		c.Zone = cmp.Or(at.Zone, l.thinnestZone(role))
		n = l.add(c, host, cmp.Or(at.Port, l.nextPort(admin, host)))
		if err := keys.writeNode(c, filepath.Dir(n.Config)); err != nil {
			return err
		}
		if !claim(memberOf(c)) {
			return cmp.Or(os.RemoveAll(filepath.Dir(n.Config)), ErrNameTaken)
		}
		return l.relist(cluster.Roster{Members: []cluster.Member{memberOf(c)}})
	})
	return n, err
}

func (l *Layout) ofRole(role cluster.Role) []Node {
	return slices.DeleteFunc(slices.Clone(l.Nodes), func(n Node) bool { return n.Role != role })
}

// siblingConfig takes a new node's settings from the first of its role, where the operator may have changed them.
func (l *Layout) siblingConfig(name string, role cluster.Role) (*cluster.Config, error) {
	siblings := l.ofRole(role)
	if len(siblings) == 0 {
		return nil, fmt.Errorf("this cluster has no %s yet: run 'sliceproof store migrate'", role)
	}
	var c cluster.Config
	err := cluster.ReadJSON(siblings[0].Config, &c)
	c.Name, c.Data, c.Keys = name, "data", ""
	return &c, err
}

// thinnestZone returns the first of the zones that have fewest of a role's nodes, or "" if there are no zones.
func (l *Layout) thinnestZone(role cluster.Role) (zone string) {
	counts := map[string]int{}
	for _, n := range l.ofRole(role) {
		counts[n.Zone]++
	}
	for _, n := range l.Nodes {
		if n.Zone != "" && (zone == "" || counts[n.Zone] < counts[zone]) {
			zone = n.Zone
		}
	}
	return zone
}

func workerConfig(name string, role cluster.Role, admin *cluster.Config) *cluster.Config {
	return &cluster.Config{
		Name: name, Role: role, Data: "data",
		Gateways: admin.Gateways, Schedulers: admin.Schedulers, Deadline: admin.Deadline, MaxReplicas: admin.MaxReplicas,
	}
}

// add gives a node two ports of a host, and lists it. It writes nothing.
func (l *Layout) add(c *cluster.Config, host string, port int) Node {
	c.Addr = net.JoinHostPort(host, strconv.Itoa(port))
	c.Listen, c.MetricsListen = BindAddr(c.Addr), BindAddr(moveAddr(c.Addr, "", port+1))
	if c.Role == cluster.Gateway {
		servePublic(c, c.Addr, c.PublicCert)
		if slices.Contains(l.Gateways, l.ofRole(c.Role)[0].URL) { // which it is not behind a load balancer
			l.Gateways = append(l.Gateways, c.URL)
		}
		c.Addr = moveAddr(c.Addr, "", port+1)
		c.Listen, c.MetricsListen = BindAddr(c.Addr), ""
	}
	n := nodeOf(c, filepath.Join(l.Dir, c.Name), l.Nodes[0].Argv[0])
	l.Nodes = append(l.Nodes, n)
	return n
}

func (l *Layout) nextName(dir string, role cluster.Role, taken func(string) bool) (string, error) {
	for i := 1; ; i++ {
		name := fmt.Sprintf("%s-%d", role, i)
		found, err := exists(filepath.Join(dir, name))
		if !found && !taken(name) && !slices.ContainsFunc(l.Nodes, func(n Node) bool { return n.Name == name }) {
			return name, err
		}
	}
}

// nextPort returns the first of two ports above those that the host's nodes have. On
// this machine it also passes over those that other programs hold.
func (l *Layout) nextPort(admin *cluster.Config, host string) int {
	portOf := func(addr string) int {
		_, text, _ := net.SplitHostPort(addr)
		port, _ := strconv.Atoi(text)
		return port
	}
	// A node's last port is the one for its metrics, except at a gateway.
	var addrs []string
	for _, n := range l.Nodes {
		if metrics, err := url.Parse(n.Metrics); err == nil {
			addrs = append(addrs, metrics.Host)
		}
	}
	for _, g := range admin.Gateways {
		addrs = append(addrs, g.Addr)
	}
	port := portOf(addrs[0]) // the base port
	for _, addr := range addrs {
		if hostOf(addr) == host {
			port = max(port, portOf(addr)+1)
		}
	}
	free := func(port int) bool {
		l, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
		return err == nil && l.Close() == nil
	}
	for isLoopback(host) && port < 65534 && !(free(port) && free(port+1)) {
		port++
	}
	return port
}

// Remove takes a node out of cluster.json, once revoke has succeeded. A replica was never in it.
// The node's folder stays, so that its name is not given out again. It needs none if it is among the members that the stores know.
func Remove(dir string, role cluster.Role, name string, revoke func(*Layout) error, known ...cluster.Member) error {
	isKnown := slices.ContainsFunc(known, func(m cluster.Member) bool { return m.Name == name && m.Role() == role })
	if !isKnown && (role != cluster.Prover || !pki.IsReplica(name)) {
		c, err := cluster.LoadConfig(filepath.Join(dir, name, cluster.ConfigFile))
		if err != nil || c.Role != role || c.Name != name || name == cluster.Replica {
			return fmt.Errorf("%s has no folder of a %s named %s", dir, role, name)
		}
	}
	return Edit(dir, func(l *Layout) error {
		if i := slices.IndexFunc(l.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
			if role.UsesStores() && len(l.ofRole(role)) == 1 {
				return fmt.Errorf("%s is the only %s: add another first", name, role)
			}
			l.Gateways = slices.DeleteFunc(l.Gateways, func(url string) bool { return url == l.Nodes[i].URL })
			l.Nodes = slices.Delete(l.Nodes, i, i+1)
		}
		if err := revoke(l); err != nil {
			return err
		}
		return l.relist(cluster.Roster{Revoked: map[string]bool{name: true}})
	})
}
