package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Tenant struct {
			Add    addTenantCmd    `cmd:"" help:"Give a tenant a token, and print it. Nothing needs a restart."`
			Revoke revokeTenantCmd `cmd:"" help:"Revoke a tenant's token. Its results stay, and a new token reaches them."`
		} `cmd:"" help:"Add and revoke tenants' tokens."`
	}{})
}

type tenantArgs struct {
	Name string `arg:"" help:"The tenant, as its receipts name it."`
	clusterDir
}

type addTenantCmd struct{ tenantArgs }

func (c *addTenantCmd) Run(ctx context.Context, con *console) error {
	if receipt.CheckID(c.Name) != nil {
		return usageError(errors.New("a tenant's name is 1 to 128 characters of A-Z a-z 0-9 . _ : -, the first a letter or digit"))
	}
	token := rand.Text()
	// If this fails halfway, the stores know of a token that nobody has.
	untold, err := c.change(ctx, con, http.StatusOK, func(l *cluster.Layout, stores changeTokens) (string, error) {
		if l.Tenants[c.Name] != "" {
			return "", fmt.Errorf("%s has a token, in cluster.json; to replace it, revoke it first", c.Name)
		}
		l.Tenants[c.Name] = token
		_, err := stores(store.Tokens{Issued: map[string]string{cluster.HashToken(token): c.Name}})
		return token, err
	})
	if err == nil {
		con.result(map[string]any{"tenant": c.Name, "token": token, "untold": untold}, "%s", token)
	}
	return err
}

type revokeTenantCmd struct{ tenantArgs }

func (c *revokeTenantCmd) Run(ctx context.Context, con *console) error {
	untold, err := c.change(ctx, con, http.StatusUnauthorized, func(l *cluster.Layout, stores changeTokens) (string, error) {
		known, err := stores(store.Tokens{})
		if err != nil {
			return "", err
		}
		// The gateways' hashes decide, since the token itself may have been taken out
		// of cluster.json, or given from another copy of this folder.
		gateway, err := cluster.LoadConfig(filepath.Join(c.Dir, "gateway-1", "node.json"))
		if err != nil {
			return "", err
		}
		if hash, ok := gateway.Tenants[c.Name]; ok {
			known.Merge(store.Tokens{Issued: map[string]string{hash: c.Name}})
		}
		revoked, token := map[string]bool{}, l.Tenants[c.Name]
		for hash, tenant := range known.Issued {
			if tenant == c.Name && !known.Revoked[hash] {
				revoked[hash] = true
			}
		}
		if token != "" {
			revoked[cluster.HashToken(token)] = true
		}
		if len(revoked) == 0 {
			return "", fmt.Errorf("%s has no token", c.Name)
		}
		delete(l.Tenants, c.Name)
		_, err = stores(store.Tokens{Revoked: revoked})
		return token, err
	})
	if err == nil {
		con.result(map[string]any{"tenant": c.Name, "untold": untold}, "Revoked the token of %s.", c.Name)
	}
	return err
}

type changeTokens func(store.Tokens) (*store.Tokens, error)

// changeTokens is store.Client.Tokens, with the operator's certificate.
func (d *clusterDir) changeTokens(ctx context.Context, changes store.Tokens) (*store.Tokens, error) {
	admin, err := cluster.LoadAdmin(d.Dir)
	if err != nil {
		return nil, err
	}
	credentials, err := admin.Credentials()
	if err != nil {
		return nil, err
	}
	defer credentials.Close()
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	all, err := store.NewClient(admin, credentials).Tokens(ctx, changes)
	if errors.Is(err, store.ErrUnavailable) {
		return nil, unreachableError(fmt.Errorf("%w; run this again", err))
	}
	return all, err
}

// change edits the stores and cluster.json. It then waits for the gateways to answer
// the edit's token with the wanted status, and returns those that did not.
func (c *tenantArgs) change(ctx context.Context, con *console, want int, edit func(*cluster.Layout, changeTokens) (token string, _ error)) ([]string, error) {
	o, err := c.operator()
	if err != nil {
		return nil, err
	}
	var token string
	err = cluster.Edit(c.Dir, func(l *cluster.Layout) (err error) {
		token, err = edit(l, func(changes store.Tokens) (*store.Tokens, error) { return c.changeTokens(ctx, changes) })
		return err
	})
	if err != nil {
		return nil, err
	}
	untold := o.Gateways
	if token != "" {
		untold = o.awaitGateways(ctx, token, want)
	}
	for _, gateway := range untold {
		con.note("%s has not confirmed the change. It will learn of it when it next reaches the stores.", gateway)
	}
	return untold, nil
}

func (o *operator) awaitGateways(ctx context.Context, token string, want int) []string {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: o.roots}, DisableKeepAlives: true}
	answers := func(gateway string) bool {
		request, err := http.NewRequestWithContext(ctx, "GET", gateway+"/v1/models", nil)
		if err != nil {
			return false
		}
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := transport.RoundTrip(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == want
	}
	untold := []string{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, gateway := range o.Gateways {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if answers(gateway) {
					return
				}
			}
			mu.Lock()
			defer mu.Unlock()
			untold = append(untold, gateway)
		})
	}
	wg.Wait()
	return untold
}
