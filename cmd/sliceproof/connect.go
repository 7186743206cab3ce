package main

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
)

// operatorPatience outlasts an election or a gateway's restart.
const operatorPatience = 15 * time.Second

// clusterDir is the flag of the commands that act as the operator.
type clusterDir struct {
	Dir string `required:"" placeholder:"D" help:"The folder that holds cluster.json."`
}

// clusterFlags are those of the commands that work from any machine too.
type clusterFlags struct {
	Dir     string   `placeholder:"D" help:"The folder that holds cluster.json."`
	Gateway []string `placeholder:"URL" help:"In place of --dir: the gateways ($$SLICEPROOF_GATEWAYS), with your token in SLICEPROOF_TOKEN."`
	CA      string   `name:"ca" env:"SLICEPROOF_CA" placeholder:"FILE" help:"With --gateway: the authority of their certificates, if not a public one."`

	// patience replaces operatorPatience, unless it is zero.
	patience time.Duration
}

// admin returns a client with the folder's admin's token, or else with the environment's token.
func (f clusterFlags) admin() (*client.Client, error) {
	if f.Dir != "" && f.Gateway != nil {
		return nil, usageError(errors.New("give --dir or --gateway, and not both"))
	} else if f.Dir != "" {
		return clusterDir{f.Dir}.admin()
	}
	config := client.Config{Gateways: f.Gateway, Token: strings.TrimSpace(os.Getenv("SLICEPROOF_TOKEN")), Patience: cmp.Or(f.patience, operatorPatience)}
	if listed := os.Getenv("SLICEPROOF_GATEWAYS"); f.Gateway == nil && listed != "" {
		config.Gateways = strings.Split(listed, ",")
	}
	if len(config.Gateways) == 0 || config.Token == "" {
		return nil, usageError(errors.New("give --dir, or --gateway and a token in SLICEPROOF_TOKEN"))
	}
	var err error
	if config.RootCAs, err = loadRoots(f.CA); err != nil {
		return nil, usageError(fmt.Errorf("--ca: %w", err))
	}
	admin, err := client.New(config)
	if err != nil {
		return nil, usageError(err)
	}
	return admin, nil
}

// An operator holds a cluster's tokens.
type operator struct {
	*deploy.Layout
	roots *x509.CertPool
}

func (d clusterDir) operator() (*operator, error) {
	layout, err := loadLayout(d.Dir)
	if err != nil {
		return nil, err
	}
	roots, err := loadRoots(layout.CA)
	return &operator{layout, roots}, err
}

// connect returns a client with the admin's token.
func (o *operator) connect() (*client.Client, error) {
	return client.New(client.Config{Gateways: o.Gateways, RootCAs: o.roots, Token: o.AdminToken, Patience: operatorPatience})
}

func (d clusterDir) admin() (*client.Client, error) {
	o, err := d.operator()
	if err != nil {
		return nil, err
	}
	return o.connect()
}

// loadLayout reads the list of a cluster's nodes. dir is the value of --dir.
func loadLayout(dir string) (*deploy.Layout, error) {
	layout, err := deploy.Load(dir)
	if err != nil {
		return nil, usageError(fmt.Errorf("--dir: %w", err))
	}
	return layout, nil
}

// loadAdmin reads the configuration with which the operator calls nodes. dir is the value of --dir.
func loadAdmin(dir string) (*cluster.Config, error) {
	config, err := cluster.LoadOwnConfig(filepath.Join(dir, string(cluster.Admin), cluster.ConfigFile))
	if err != nil {
		return nil, usageError(fmt.Errorf("--dir: %w", err))
	}
	return config, nil
}

// lockAdmin is loadAdmin for a command that must not run beside another of its kind.
func lockAdmin(dir string) (_ *cluster.Config, unlock func() error, _ error) {
	unlock, err := durable.LockDir(filepath.Join(dir, string(cluster.Admin)))
	if err != nil {
		return nil, nil, usageError(fmt.Errorf("--dir: %w", err))
	}
	config, err := loadAdmin(dir)
	if err != nil {
		unlock()
	}
	return config, unlock, err
}

// loadRoots returns nil, which means the system's roots, if path is empty.
func loadRoots(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	pem, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return roots, nil
}

// clientError gives an error of the client its exit code.
func clientError(err error) error {
	if errors.Is(err, client.ErrUnreachable) {
		return unreachableError(err)
	}
	return err
}
