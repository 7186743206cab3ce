package main

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
)

// operatorPatience outlasts an election or a gateway's restart.
const operatorPatience = 15 * time.Second

// clusterDir is the flag of the commands that act as the operator.
type clusterDir struct {
	Dir string `required:"" placeholder:"D" help:"The folder that holds cluster.json."`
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
	config, err := deploy.LoadAdmin(dir)
	if err != nil {
		return nil, usageError(fmt.Errorf("--dir: %w", err))
	}
	return config, nil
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
