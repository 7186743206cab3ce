package clients

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// StolenKeys are copies of the keys that were in use at one time.
type StolenKeys struct {
	adminToken string
	// operator shows the operator's certificate, and keeps its connections open.
	operator *http.Client
	replica  string // a copy of the replicas' folder
}

// StealKeys copies the keys, and connects to every node with them. Every node must be running.
func (c *Clients) StealKeys(ctx context.Context) (k StolenKeys, err error) {
	k.adminToken = c.adminToken()
	if k.replica, err = os.MkdirTemp(c.Dir, "stolen-"); err != nil {
		return k, err
	}
	if err := os.CopyFS(k.replica, os.DirFS(filepath.Join(c.Dir, "replica"))); err != nil {
		return k, err
	}
	if k.operator, err = c.operatorClient(); err != nil {
		return k, err
	}
	return k, c.demandNodesAnswer(ctx, k.operator)
}

// ExpectRefusal presents a stolen key that has been retired, wherever it used to work.
func (c *Clients) ExpectRefusal(ctx context.Context, k StolenKeys, kind string) error {
	d := history.Demand{Span: history.Span{From: c.Now()}, Promise: history.Revocation, What: "a retired " + kind + " is refused"}
	var taken []string
	var err error
	switch kind {
	case "authority":
		taken, err = c.nodesThatTake(ctx, k.operator)
	case "admin-token":
		taken, err = c.gatewaysThatTake(ctx, d.What, k.adminToken)
	case "enrolment-token":
		return c.demandNoEnrolment(ctx, d.What, k.replica)
	}
	if d.To = c.Now(); len(taken) > 0 {
		d.Unmet = "it was taken by " + strings.Join(taken, ", ")
	}
	c.record(d)
	return err
}

// nodesThatTake first makes sure that every node listens, since one that doesn't refuses anything.
func (c *Clients) nodesThatTake(ctx context.Context, thief *http.Client) (taken []string, _ error) {
	operator, err := c.operatorClient()
	if err != nil {
		return nil, err
	}
	defer operator.CloseIdleConnections()
	if err := c.demandNodesAnswer(ctx, operator); err != nil {
		return nil, err
	}
	for _, node := range c.layout.Nodes {
		if callNode(ctx, thief, node) == nil {
			taken = append(taken, node.Name)
		}
	}
	return taken, nil
}

func (c *Clients) gatewaysThatTake(ctx context.Context, what, token string) (taken []string, err error) {
	for _, url := range c.layout.Gateways {
		err = errors.Join(err, c.Demand(ctx, history.Revocation, what, func(ctx context.Context) error {
			switch status, _ := c.send(ctx, callTime, http.MethodGet, url+"/v1/admin/status", token, nil, &bytes.Buffer{}); status {
			case http.StatusOK:
				taken = append(taken, url)
			case http.StatusUnauthorized:
			default:
				return fmt.Errorf("%s answered %d", url, status)
			}
			return nil
		}))
	}
	return taken, err
}

// demandNoEnrolment starts a replica on this host. One that enrols keeps running until the patience ends.
func (c *Clients) demandNoEnrolment(ctx context.Context, what, folder string) error {
	return c.Demand(ctx, history.Revocation, what, func(ctx context.Context) error {
		err := c.Run(ctx, nil, "node", "--config", filepath.Join(folder, "node.json"), "--addr", "127.0.0.1:8449")
		if exitCode(err) == 1 && strings.Contains(err.Error(), "enrolment token") {
			return nil
		}
		return fmt.Errorf("a replica that has it was not turned away: %.300v", err)
	})
}

// adminToken is read for each use, since it may have been replaced.
func (c *Clients) adminToken() string {
	layout, _ := c.Layout() // an empty token is refused
	return layout.AdminToken
}

// operatorClient shows the certificate that the operator has now. It trusts any node, so that only the node can refuse.
func (c *Clients) operatorClient() (*http.Client, error) {
	var keys struct{ Node string }
	if err := readJSON(filepath.Join(c.Dir, "admin", "keys.json"), &keys); err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair([]byte(keys.Node), []byte(keys.Node))
	secure := &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
	}
	return &http.Client{Timeout: callTime, Transport: &http.Transport{TLSClientConfig: secure, ForceAttemptHTTP2: true}}, err
}

func (c *Clients) demandNodesAnswer(ctx context.Context, operator *http.Client) error {
	return c.Demand(ctx, history.Recovery, "every node takes the operator's certificate", func(ctx context.Context) (err error) {
		for _, node := range c.layout.Nodes {
			err = errors.Join(err, callNode(ctx, operator, node))
		}
		return err
	})
}

// callNode succeeds if the node's private port gives any answer, which it does only after checking the certificate.
func callNode(ctx context.Context, client *http.Client, node Node) error {
	var config struct{ Addr string }
	if err := readJSON(node.Config, &config); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+config.Addr, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, v)
}
