package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/sliceproof/sliceproof/internal/access"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Tenant struct {
			Add    addTenantCmd    `cmd:"" help:"Give a tenant a token, and print it. Nothing needs a restart."`
			Revoke revokeTenantCmd `cmd:"" help:"Revoke a tenant's token. Its results stay, and a new token reaches them."`
		} `cmd:"" group:"operators" help:"Add and revoke tenants' tokens."`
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
	token, untold, err := c.change(ctx, con, access.AddTenant, http.StatusOK)
	if err == nil {
		con.result(map[string]any{"tenant": c.Name, "token": token, "untold": untold}, "%s", token)
	}
	return err
}

type revokeTenantCmd struct{ tenantArgs }

func (c *revokeTenantCmd) Run(ctx context.Context, con *console) error {
	_, untold, err := c.change(ctx, con, access.RevokeTenant, http.StatusUnauthorized)
	if err == nil {
		con.result(map[string]any{"tenant": c.Name, "untold": untold}, "Revoked the token of %s.", c.Name)
	}
	return err
}

// change makes an edit, and waits for the gateways to answer its token with the wanted
// status. untold is those that did not.
func (c *tenantArgs) change(ctx context.Context, con *console, edit func(ctx context.Context, dir, tenant string) (string, error), want int) (token string, untold []string, err error) {
	o, err := c.operator()
	if err != nil {
		return "", nil, err
	}
	if token, err = edit(ctx, c.Dir, c.Name); err != nil {
		return "", nil, accessError(err)
	}
	if untold = o.Gateways; token != "" {
		untold = access.Await(ctx, o.Gateways, o.roots, token, want)
	}
	for _, gateway := range untold {
		con.note("%s has not confirmed the change. It will learn of it when it next reaches the stores.", gateway)
	}
	return token, untold, nil
}

// accessError gives an error of package access its exit code.
func accessError(err error) error {
	if errors.Is(err, store.ErrUnavailable) {
		return unreachableError(fmt.Errorf("%w; run this again", err))
	}
	return err
}
