// Package deploy is the operator's side of a cluster: it lays out the nodes' folders, adds and
// replaces nodes and keys, and runs them as child processes.
//
// It promises never to lay a new cluster over an old one. It may import rpc, pki and cluster.
package deploy

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// DefaultTargetLatency is the p99 that batching aims for, unless the operator chooses another.
const DefaultTargetLatency = 5 * time.Second

// A Plan says what Init should lay out.
type Plan struct {
	Stores, Gateways, Provers, Tenants int
	// Schedulers and Sealers are as many as the gateways if they are zero.
	Schedulers, Sealers int
	Deadline            time.Duration
	// TargetLatency is DefaultTargetLatency if it is zero.
	TargetLatency time.Duration
	// Retention is zero if nothing is to be deleted.
	Retention time.Duration
	// MaxReplicas and MaxProverCores are as in cluster.Config.
	MaxReplicas, MaxProverCores int
	// BasePort is the first port used on each host. Zero takes free ports of this
	// machine instead.
	BasePort int
	// A role's nodes are dealt to its hosts in turn. No hosts means loopback.
	StoreHosts, GatewayHosts, ProverHosts []string
	// These are the GatewayHosts if there are none.
	SchedulerHosts, SealerHosts []string
	// A role's nodes are dealt to the Zones in turn too, if there are any.
	Zones []string
	// PublicCert and PublicKey are as in cluster.Config, and make every gateway serve HTTPS. PublicCA is the file
	// with which clients verify that certificate. Without it they use the system's roots.
	PublicCert, PublicKey, PublicCA string
	// PublicURL, if not empty, is a load balancer in front of the gateways. Clients are then told only of that.
	PublicURL string
	// MasterKeys has the cluster's, if it is to have one.
	MasterKeys []pki.MasterKey
	// Binary is the program in each node's argv: by default, this one.
	Binary string
	// External, if not nil, takes the place of the stores, and Cold takes their old outcomes. With either, Init calls Found
	// with the operator's configuration, and writes no node's folder if that fails.
	External *cluster.External
	Cold     *cluster.Cold
	Found    func(*cluster.Config) error
	// From, if not nil, is a cluster whose backup the new one is to take. Its FromTenants take the place of Tenants, with new
	// tokens, and its log goes on under a new key. The new stores serve nobody until they have been restored.
	From        *Layout
	FromTenants []string
	// RetentionIsInherited says that the operator has not chosen the Retention, which is From's.
	RetentionIsInherited bool
	// FromErasures are the entries of From.Revoked that outlast its tokens and keys.
	FromErasures map[string]bool
}

// DefaultHot is the default of cluster.Cold.Hot.
const DefaultHot = 7 * 24 * time.Hour

// A Layout is the file cluster.json: what operators and clients need to know.
type Layout struct {
	Gateways   []string          `json:"gateways"`
	Tenants    map[string]string `json:"tenants"`
	AdminToken string            `json:"admin_token"`
	CA         string            `json:"ca"`
	LogKey     string            `json:"log_key"` // public, in the form of golang.org/x/mod/sumdb/note
	Deadline   cluster.Duration  `json:"deadline"`
	Nodes      []Node            `json:"nodes"`

	// RetiredLogKeys signed for the log before LogKey did. The newest is first.
	RetiredLogKeys []string `json:"retired_log_keys,omitempty"`
	// EnrolmentToken is also in the replicas' folder.
	EnrolmentToken string `json:"enrolment_token"`

	// Unconfirmed has, by tenant, each new token that the stores may or may not have recorded.
	Unconfirmed map[string]string `json:"unconfirmed_tenants,omitempty"`

	// Revoked and Limits are those of store.Tokens that a command in this folder has made or seen. A restore and a go-on
	// give them to the stores again.
	Revoked map[string]bool `json:"revoked,omitempty"`
	Limits  json.RawMessage `json:"limits,omitempty"`

	// Erased lists the tenants whose keys a restore must not bring back.
	Erased []string `json:"erased_tenants,omitempty"`

	// RetiredMasterKeys has the fingerprint of each, and MasterKeySince the time at which the last was retired.
	RetiredMasterKeys []string  `json:"retired_master_keys,omitempty"`
	MasterKeySince    time.Time `json:"master_key_since,omitzero"`
	// Keyrings has some backups' keyrings under the present master key, for the stores' hosts, which have none.
	Keyrings map[string][]byte `json:"keyrings,omitempty"`

	// ForHosts has all else that the operator's machine has decided of a restore, for the stores' hosts.
	ForHosts json.RawMessage `json:"restore_for_hosts,omitempty"`

	// From is the folder of Plan.From, if there was one.
	From string `json:"from,omitempty"`
	// Forebears are that cluster and its own Forebears, oldest first.
	Forebears []Forebear `json:"forebears,omitempty"`
	// InheritedRetention is the one that was taken from that cluster, unless the operator chose one.
	InheritedRetention cluster.Duration `json:"inherited_retention,omitzero"`

	// Dir is the folder into which the paths lead. CopyOf lists those that it was moved or copied from, until Adopt.
	Dir    string   `json:"dir"`
	CopyOf []string `json:"copy_of,omitempty"`
}

// A Forebear is an earlier cluster, with its revocations. A restore of a backup that is older than those must not keep their tokens.
type Forebear struct {
	Cluster string          `json:"cluster"`
	Revoked map[string]bool `json:"revoked,omitempty"`
}

// Settings returns a plan with the settings that a cluster's nodes have in its folder, and no nodes.
// If those differ in their retention, it has the longest.
func (l *Layout) Settings() Plan {
	p := Plan{Deadline: l.Deadline.Duration}
	var retentions []time.Duration
	for _, n := range l.Nodes {
		var c cluster.Config
		if n.Role != cluster.Gateway && n.Role != cluster.Scheduler || cluster.ReadJSON(n.Config, &c) != nil { // it may have been moved to its host
			continue
		}
		p.TargetLatency, p.MaxReplicas, p.MaxProverCores = c.TargetLatency.Duration, c.MaxReplicas, max(p.MaxProverCores, c.MaxProverCores)
		retentions = append(retentions, c.Retention.Duration)
	}
	if len(retentions) > 0 && !slices.Contains(retentions, 0) {
		p.Retention = slices.Max(retentions)
	}
	return p
}

// AdminLog is the file in a cluster's folder that has a line of JSON for the start and the end of each command.
const AdminLog = "admin.log"

// LogKeys is LogKey and the retired keys, as logproof.ParseKey takes them.
func (l *Layout) LogKeys() string {
	return strings.Join(append([]string{l.LogKey}, l.RetiredLogKeys...), ",")
}

// A Node is one process of a Layout. The folder of Config is all that its host needs.
type Node struct {
	Name    string       `json:"name"`
	Role    cluster.Role `json:"role"`
	Host    string       `json:"host"`
	Zone    string       `json:"zone,omitempty"`
	Argv    []string     `json:"argv"`
	Config  string       `json:"config"`
	Data    string       `json:"data"`
	URL     string       `json:"url,omitempty"`
	Metrics string       `json:"metrics"`
}

// OnLoopback reports whether the node can only be on the machine that has the cluster's folder.
func (n Node) OnLoopback() bool { return isLoopback(n.Host) }

// LayoutFile is the name of the Layout in a cluster's folder.
const LayoutFile = "cluster.json"

// Load reads the layout of the cluster in dir. Its paths lead into dir, wherever the cluster was laid out.
func Load(dir string) (*Layout, error) {
	var l Layout
	if err := cluster.ReadJSON(filepath.Join(dir, LayoutFile), &l); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	l.moveTo(dir)
	return &l, nil
}

func (l *Layout) save(dir string) error { return cluster.WriteJSON(filepath.Join(dir, LayoutFile), l) }

// LoadAdmin reads the configuration with which the operator calls nodes.
func LoadAdmin(dir string) (*cluster.Config, error) {
	return cluster.LoadConfig(filepath.Join(dir, string(cluster.Admin), cluster.ConfigFile))
}

// Check returns an error if the plan can't be laid out.
func (p Plan) Check() error {
	switch {
	case p.External != nil && p.Stores+len(p.StoreHosts) > 0:
		return errors.New("a cluster on a database has no stores")
	case p.External != nil && p.Cold != nil:
		return errors.New("a cluster on a database has no cold tier, since all its outcomes are in its bucket already")
	case p.External == nil && p.Stores != 1 && (p.Stores < 3 || p.Stores > 6):
		return errors.New("a cluster has 3 to 6 stores, or 1")
	case p.PublicURL != "" && !strings.HasPrefix(p.PublicURL, "https://"):
		return errors.New("the public URL must begin with https://")
	case p.From != nil && slices.ContainsFunc(p.MasterKeys, p.From.hasRetired):
		return errRetiredMasterKey
	case p.Gateways < 1:
		return errors.New("a cluster needs a gateway")
	case min(p.Schedulers, p.Sealers, p.Provers, p.Tenants, p.MaxReplicas, p.MaxProverCores) < 0:
		return errors.New("the numbers of nodes, replicas, cores and tenants can't be negative")
	case slices.Contains(p.Zones, "") || len(slices.Compact(slices.Sorted(slices.Values(p.Zones)))) < len(p.Zones):
		return errors.New("each zone needs a name of its own")
	case p.Deadline <= 0:
		return errors.New("the deadline must be positive")
	case p.TargetLatency < 0:
		return errors.New("the target latency must be positive")
	case p.BasePort < 0 || p.BasePort+2*(p.Stores+p.Gateways+p.Provers+cmp.Or(p.Schedulers, p.Gateways)+cmp.Or(p.Sealers, p.Gateways)) > 1<<16:
		return errors.New("the ports don't fit above the base port")
	}
	remote := len(p.StoreHosts)+len(p.GatewayHosts)+len(p.ProverHosts)+len(p.SchedulerHosts)+len(p.SealerHosts) > 0
	unplaced := len(p.StoreHosts) == 0 && p.Stores > 0 || len(p.ProverHosts) == 0 && p.Provers > 0
	if remote && (unplaced || len(p.GatewayHosts) == 0) {
		return errors.New("give hosts for every role or for none: other hosts can't reach a node on loopback")
	}
	if p.Cold != nil {
		return cluster.CheckPeriod("the time that an outcome stays hot", p.Cold.Hot.Duration)
	}
	return nil
}

// Init writes a new cluster's keys, tokens and configurations to dir. If it is interrupted, it may be run again.
func Init(dir string, p Plan) (*Layout, error) {
	if err := p.Check(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	unlock, err := durable.LockDir(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	begun, err := begin(dir)
	if err != nil {
		return nil, err
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	configs, err := p.place(begun.Cluster)
	if err != nil {
		return nil, err
	}
	if p.Found != nil {
		if err := p.Found(configs[slices.IndexFunc(configs, func(c *cluster.Config) bool { return c.Role == cluster.Admin })]); err != nil {
			return nil, err
		}
	}
	begun.Writing = true
	if err := begun.save(dir); err != nil {
		return nil, err
	}

	l := &Layout{Dir: dir, Tenants: map[string]string{}, CA: filepath.Join(dir, "ca.pem"), Deadline: cluster.Duration{Duration: p.Deadline}}
	if p.PublicCert != "" || p.PublicURL != "" {
		l.CA = p.PublicCA
	}
	marker := cluster.FoundingMarker
	if p.From != nil {
		marker, l.RetiredMasterKeys, l.Revoked = cluster.AwaitingMarker, p.From.RetiredMasterKeys, p.FromErasures
		l.From, l.Erased, l.Limits, l.RetiredLogKeys = p.From.Dir, p.From.Erased, p.From.Limits, strings.Split(p.From.LogKeys(), ",")
		if l.Forebears = p.From.Forebears; p.RetentionIsInherited {
			l.InheritedRetention.Duration = p.Retention
		}
	}
	keys, err := newKeyring(dir, configs[0].Cluster, l, p.MasterKeys)
	if err != nil {
		return nil, err
	}
	hashes := map[string]string{}
	for _, tenant := range p.tenants() {
		token := rand.Text()
		l.Tenants[tenant], hashes[tenant] = token, cluster.HashToken(token)
	}
	for _, c := range configs {
		folder := filepath.Join(dir, c.Name)
		switch c.Role {
		case cluster.Gateway:
			c.Tenants, c.PublicCert, c.PublicKey = hashes, p.PublicCert, p.PublicKey
			l.Gateways = append(l.Gateways, c.URL)
		case cluster.Store:
			if err := durable.WriteFile(filepath.Join(folder, c.Data, marker)); err != nil {
				return nil, err
			}
		}
		if err := keys.writeNode(c, folder); err != nil {
			return nil, err
		}
		if c.Role != cluster.Admin && c.Name != cluster.Replica {
			l.Nodes = append(l.Nodes, nodeOf(c, folder, cmp.Or(p.Binary, self)))
		}
	}
	if err := DrawBackupKey(dir); err != nil {
		return nil, err
	}
	if p.PublicURL != "" {
		l.Gateways = []string{strings.TrimSuffix(p.PublicURL, "/")}
	}
	return l, begun.finish(dir, l)
}

func (p Plan) tenants() (names []string) {
	if p.From != nil {
		return p.FromTenants
	}
	for i := range p.Tenants {
		names = append(names, fmt.Sprintf("insurer-%02d", i+1))
	}
	return names
}

// place gives every node its name and addresses, and tells it of its peers.
func (p Plan) place(identity string) ([]*cluster.Config, error) {
	ports := portDealer{base: p.BasePort, used: map[string]int{}}
	var configs []*cluster.Config
	var members []cluster.Member
	add := func(role cluster.Role, count int, hosts []string) (peers []cluster.Peer) {
		for i := range count {
			host := "127.0.0.1"
			if len(hosts) > 0 {
				host = hosts[i%len(hosts)]
			}
			c := &cluster.Config{Name: fmt.Sprintf("%s-%d", role, i+1), Role: role, Data: "data"}
			if len(p.Zones) > 0 {
				c.Zone = p.Zones[i%len(p.Zones)]
			}
			peer := cluster.Peer{Name: c.Name}
			if role == cluster.Gateway {
				servePublic(c, ports.next(host), p.PublicCert)
			}
			c.Addr = ports.next(host)
			peer.Addr, c.Listen = c.Addr, BindAddr(c.Addr)
			if role != cluster.Gateway {
				c.MetricsListen = BindAddr(ports.next(host))
			}
			configs, peers, members = append(configs, c), append(peers, peer), append(members, memberOf(c))
		}
		return peers
	}
	gateways := add(cluster.Gateway, p.Gateways, p.GatewayHosts) // first, so that the base port is the API's
	stores := add(cluster.Store, p.Stores, p.StoreHosts)
	add(cluster.Prover, p.Provers, p.ProverHosts)
	schedulers := add(cluster.Scheduler, cmp.Or(p.Schedulers, p.Gateways), hostsOr(p.SchedulerHosts, p.GatewayHosts))
	add(cluster.Sealer, cmp.Or(p.Sealers, p.Gateways), hostsOr(p.SealerHosts, p.GatewayHosts))
	configs = append(configs, &cluster.Config{Name: string(cluster.Admin), Role: cluster.Admin}, &cluster.Config{Name: cluster.Replica, Role: cluster.Prover})
	for _, c := range configs {
		c.Gateways, c.Deadline, c.MaxReplicas = gateways, cluster.Duration{Duration: p.Deadline}, p.MaxReplicas
		if c.Role.UsesStores() {
			c.Cluster, c.Stores, c.External = identity, stores, p.External
		}
		if c.Role == cluster.Store || c.Role == cluster.Admin {
			c.Cold = p.Cold
		}
		if c.Role != cluster.Store {
			c.Schedulers = schedulers
		}
		if c.Role == cluster.Gateway {
			c.Members = members
		}
		if c.Role == cluster.Gateway || c.Role == cluster.Scheduler {
			c.TargetLatency = cluster.Duration{Duration: cmp.Or(p.TargetLatency, DefaultTargetLatency)}
			c.Retention.Duration = p.Retention
		}
		if c.Role == cluster.Scheduler {
			c.MaxProverCores = p.MaxProverCores
		}
	}
	return configs, ports.err
}

// servePublic gives a gateway its public address. It speaks plain HTTP only on loopback, and with no certificate.
func servePublic(c *cluster.Config, addr, certificate string) {
	c.URL, c.PublicListen = "https://"+addr, BindAddr(addr)
	if isLoopback(hostOf(addr)) && certificate == "" {
		c.URL = "http://" + addr
	}
}

func hostsOr(hosts, otherwise []string) []string {
	if len(hosts) == 0 {
		return otherwise
	}
	return hosts
}

func nodeOf(c *cluster.Config, folder, binary string) Node {
	path := filepath.Join(folder, cluster.ConfigFile)
	n := Node{
		Name: c.Name, Role: c.Role, Zone: c.Zone, Host: hostOf(c.Addr), URL: c.URL, Metrics: c.URL + "/metrics",
		Argv: []string{binary, "node", "--config", path}, Config: path, Data: filepath.Join(folder, "data"),
	}
	if _, port, err := net.SplitHostPort(c.MetricsListen); err == nil {
		n.Metrics = "http://" + net.JoinHostPort(n.Host, port) + "/metrics"
	}
	return n
}

func hostOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	return host
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// BindAddr is what a node binds to be reached at addr. Behind NAT a host does not own the address by which others
// reach it, so it binds all of its interfaces.
func BindAddr(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	if isLoopback(host) {
		return addr
	}
	return net.JoinHostPort("0.0.0.0", port)
}
