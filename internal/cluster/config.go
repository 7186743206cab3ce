// Package cluster is what the nodes of one network have in common: their
// configuration, their certificates, the calls that they make to each other
// over mutual TLS, and the means to lay a network out and keep it running.
//
// It promises that a handler runs only for a caller whose certificate has one
// of the roles that its Method lists. It imports nothing else of the project.
package cluster

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A Role is what a certificate entitles its holder to.
type Role string

const (
	Store   Role = "store"
	Gateway Role = "gateway"
	Prover  Role = "prover"
	// Admin is the operator's role. No node has it.
	Admin Role = "admin"
)

// A Peer is another node: the name in its certificate, and where to call it.
type Peer struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	// Generation counts the times that a store has been replaced.
	Generation int `json:"generation,omitempty"`
}

// Config is one node's configuration: the file node.json in its folder.
type Config struct {
	// Cluster is the random identity of the cluster. Stores and backups carry it, so that another's are refused.
	Cluster string `json:"cluster,omitempty"`

	Name string `json:"name"`
	Role Role   `json:"role"`
	// Data is the folder that holds all of the node's state. It may be missing.
	Data string `json:"data,omitempty"`

	// Addr is where other nodes call this one, and Listen what it binds for them.
	Addr   string `json:"addr,omitempty"`
	Listen string `json:"listen,omitempty"`
	// MetricsListen is where a store or prover serves /metrics in plain HTTP, if anywhere.
	MetricsListen string `json:"metrics_listen,omitempty"`
	// URL is a gateway's public address, and PublicListen what it binds for it.
	// If the scheme is https, serve it with Credentials.PublicTLS.
	URL          string `json:"url,omitempty"`
	PublicListen string `json:"public_listen,omitempty"`

	// CA, Cert and Key are the paths of PEM files.
	CA   string `json:"ca"`
	Cert string `json:"cert"`
	Key  string `json:"key"`

	// Stores is empty in a prover's configuration.
	Stores   []Peer `json:"stores,omitempty"`
	Gateways []Peer `json:"gateways,omitempty"`

	// MemoryMiB is what a prover's process is to stay within. Zero leaves it to the prover.
	MemoryMiB uint32 `json:"memory_mib,omitempty"`

	// Deadline is the time in which an accepted request should have its result.
	Deadline Duration `json:"deadline,omitzero"`
	// TargetLatency is the p99, from arrival to receipt, that batching aims for.
	TargetLatency Duration `json:"target_latency,omitzero"`
	// Tenants maps each tenant to the HashToken of its token, and AdminToken is
	// that of the operator's. Only gateways have them.
	Tenants    map[string]string `json:"tenants,omitempty"`
	AdminToken string            `json:"admin_token,omitempty"`
	// LogSigningKey is the private key of the transparency log. Only gateways have it.
	LogSigningKey string `json:"log_signing_key,omitempty"`

	// WallClock, if not nil, stands in for time.Now as the node's wall clock. Tests set it.
	WallClock func() time.Time `json:"-"`

	path string // of the file
}

// LoadConfig reads a node's configuration. Paths in the file are relative to
// it, so that a node's folder can be copied to any place on its host.
func LoadConfig(path string) (*Config, error) {
	c := Config{path: path}
	if err := readJSON(path, &c); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for _, p := range []*string{&c.Data, &c.CA, &c.Cert, &c.Key} {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(dir, *p)
		}
	}
	return &c, nil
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

// Duration is a time.Duration that JSON writes as "1m30s".
type Duration struct{ time.Duration }

func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(data, '\n'))
}
