// Package cluster is a node's configuration: its role, its addresses and its peers.
//
// It promises that a configuration file is replaced in one step, and that a node's folder works
// wherever it is copied. Of the project it imports only package durable.
package cluster

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	jsonv2 "encoding/json/v2"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
)

// A Role is what a certificate entitles its holder to.
type Role string

const (
	Store     Role = "store"
	Gateway   Role = "gateway"
	Scheduler Role = "scheduler"
	Sealer    Role = "sealer"
	Prover    Role = "prover"
	// Admin is the operator's role. No node has it.
	Admin Role = "admin"
)

// UsesStores reports whether a role's nodes may call the stores.
func (r Role) UsesStores() bool { return r != Prover && r != Sealer }

// Replica names the folder, and the configuration, of the provers that enrol with a token.
// Each gets a name of its own when it does.
const Replica = "replica"

// KeysFile is beside node.json.
const KeysFile = "keys.json"

// LogPrefix begins the name of a new cluster's transparency log. Release 0.1.0 used "sliceproof/".
const LogPrefix = "sliceproof/log/"

// A Peer is another node: the name in its certificate, and where to call it.
type Peer struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	// Generation grows each time that a store is replaced.
	Generation int `json:"generation,omitempty"`
	// Signature is the operator's, of a replacement, so that a store can pass that on.
	Signature string `json:"signature,omitempty"`
}

// External is the storage of a cluster that has no store nodes.
type External struct {
	Database string `json:"database"` // a PostgreSQL URL
	Blobs    string `json:"blobs"`    // an S3 URL
	// Trial allows a database that could lose a commit.
	// That saves setting up a standby; any gain in speed was not measured. It is off because confirmed results could be lost, so turn
	// it on only for data that you can lose. See journal/external-storage.md.
	Trial bool `json:"trial,omitempty"`
	// ReplicatedDisks is the operator's word that the database's storage has a commit in two places once it is flushed, so that
	// no standby is needed. It is off because nothing can check that. Turn it on for Aurora and its like. See journal/managed-services.md.
	ReplicatedDisks bool `json:"replicated_disks,omitempty"`
}

// Cold is the bucket to which the built-in stores move the outcomes that are older than Hot.
type Cold struct {
	Bucket string   `json:"bucket"` // an S3 URL
	Hot    Duration `json:"hot"`
}

// Config is one node's configuration: the file node.json in its folder.
type Config struct {
	// Cluster is the random identity of the cluster. Stores and backups carry it, so that another's are refused.
	Cluster string `json:"cluster,omitempty"`

	Name string `json:"name"`
	Role Role   `json:"role"`
	// Zone names the nodes that may be lost together. It may be empty.
	Zone string `json:"zone,omitempty"`
	// Data is the folder that holds all of the node's state. It may be missing.
	Data string `json:"data,omitempty"`

	// Addr is where other nodes call this one, and Listen what it binds for them.
	Addr   string `json:"addr,omitempty"`
	Listen string `json:"listen,omitempty"`
	// MetricsListen is where the node serves /metrics, /livez and /readyz in plain HTTP, if anywhere.
	MetricsListen string `json:"metrics_listen,omitempty"`
	// URL is a gateway's public address, and PublicListen what it binds for it.
	// If the scheme is https, serve it with Credentials.PublicTLS.
	URL          string `json:"url,omitempty"`
	PublicListen string `json:"public_listen,omitempty"`

	// PublicCert and PublicKey are the paths of PEM files from another authority, for that port.
	// Without them it has a certificate from the cluster's.
	PublicCert string `json:"public_cert,omitempty"`
	PublicKey  string `json:"public_key,omitempty"`

	// Keys is the path of the node's pki.Keys. The default is KeysFile.
	Keys string `json:"keys,omitempty"`

	// Stores is empty unless the role UsesStores. A store is not told of the Schedulers.
	// A running node also learns of later changes: see Roster.
	Stores     []Peer `json:"stores,omitempty"`
	Gateways   []Peer `json:"gateways,omitempty"`
	Schedulers []Peer `json:"schedulers,omitempty"`
	// Members lists every node, so that a gateway's status can show those that are down. Only gateways have it.
	Members []Member `json:"members,omitempty"`
	// External, if not nil, takes the place of the stores.
	External *External `json:"external,omitempty"`
	// Cold may be nil. Only the stores and the operator have it.
	Cold *Cold `json:"cold,omitempty"`

	// MemoryMiB is what a prover's process is to stay within. Zero leaves it to the prover.
	MemoryMiB uint32 `json:"memory_mib,omitempty"`

	// MaxReplicas is how many replicas the node lets connect at once. Zero means DefaultMaxReplicas.
	MaxReplicas int `json:"max_replicas,omitempty"`
	// MaxProverCores is the most that the operator's autoscaler will buy. A scheduler admits bulk work against it.
	// Zero means that only the present provers count.
	MaxProverCores int `json:"max_prover_cores,omitempty"`

	// Deadline is the time in which an accepted request should have its result.
	Deadline Duration `json:"deadline,omitzero"`
	// TargetLatency is the p99, from arrival to receipt, that batching aims for.
	TargetLatency Duration `json:"target_latency,omitzero"`
	// Retention, unless zero, is the age at which outcomes are deleted. Nothing is, unless all gateways and schedulers have the same.
	Retention Duration `json:"retention,omitzero"`
	// Tenants maps each tenant to the HashToken of its token. Only gateways have it.
	Tenants map[string]string `json:"tenants,omitempty"`

	// Notice, unless zero, is the time from SIGTERM in which the node must exit. Only a flag sets it.
	Notice time.Duration `json:"-"`
	// WallClock, if not nil, stands in for time.Now as the node's wall clock. Tests set it.
	WallClock func() time.Time `json:"-"`

	// Path is the file that this was loaded from.
	Path string `json:"-"`
}

// ConfigFile is the name of the Config in a node's folder.
const ConfigFile = "node.json"

// LoadOwnConfig is LoadConfig for a process that will run by the file. It refuses an unknown field, since whoever typed it would count on it.
func LoadOwnConfig(path string) (*Config, error) {
	return LoadConfig(path, jsonv2.RejectUnknownMembers(true))
}

// LoadConfig reads a node's configuration. Paths in the file are relative to
// it, so that a node's folder can be copied to any place on its host. An unknown field is passed over,
// since a caller may take any error for a folder that is on another host, and do without that node's revocations.
func LoadConfig(path string, options ...json.Options) (*Config, error) {
	c := Config{Path: path, Keys: KeysFile}
	if err := ReadJSON(path, &c, options...); err != nil {
		return nil, err
	}
	if c.Retention.Duration != 0 && c.Retention.Duration < time.Second {
		return nil, fmt.Errorf("%s: the retention must be at least 1s, or be left out", path)
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for _, p := range []*string{&c.Data, &c.Keys, &c.PublicCert, &c.PublicKey} {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(dir, *p)
		}
	}
	return &c, nil
}

// DefaultMaxReplicas is well above what the chart scales to, and few enough for a scheduler's memory.
const DefaultMaxReplicas = 128

// ReplicaLimit is MaxReplicas, or its default.
func (c *Config) ReplicaLimit() int {
	if c.MaxReplicas <= 0 {
		return DefaultMaxReplicas
	}
	return c.MaxReplicas
}

// Self is this node as the others know it.
func (c *Config) Self() Peer { return Peer{Name: c.Name, Addr: c.Addr} }

// StoreIndex returns a store's place in the fixed order of the stores, or -1.
func (c *Config) StoreIndex(name string) int {
	return slices.IndexFunc(c.Stores, func(p Peer) bool { return p.Name == name })
}

// HashToken is the form in which gateways know a bearer token.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// ReadJSON reads a configuration file, leaving any paths in it as they are written.
func ReadJSON(path string, v any, options ...json.Options) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := jsonv2.Unmarshal(data, v, json.DefaultOptionsV1(), jsonv2.JoinOptions(options...)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteJSON replaces a configuration file durably.
func WriteJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteSecret(path, append(data, '\n'))
}

// FoundingMarker is the file that deploy.Init leaves in each store's data. A store
// deletes it before it first votes, so that an emptied disk founds nothing.
const FoundingMarker = "founding"

// AwaitingMarker takes its place in a cluster that is to begin from another's backup. Such stores found nothing, and wait.
const AwaitingMarker = "awaiting-restore"

// WithStore returns a copy of stores in which p replaces an earlier generation of itself.
func WithStore(stores []Peer, p Peer) []Peer {
	stores = slices.Clone(stores)
	for i, old := range stores {
		if old.Name == p.Name && old.Generation < p.Generation {
			stores[i] = p
		}
	}
	return stores
}

// SaveStore applies WithStore to the configuration file at path.
func SaveStore(path string, p Peer) error {
	var c Config
	if err := ReadJSON(path, &c); err != nil {
		return err
	}
	c.Stores = WithStore(c.Stores, p)
	return WriteJSON(path, &c)
}

// Replacements grows each time that any of the stores is replaced.
func Replacements(stores []Peer) (n int) {
	for _, p := range stores {
		n += p.Generation
	}
	return n
}
