package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Token struct {
			Add    addTokenCmd    `cmd:"" logged:"" help:"Add a named token, and print its secret. It is shown only this once."`
			List   listTokensCmd  `cmd:"" help:"List the tokens that have not been revoked."`
			Revoke revokeTokenCmd `cmd:"" logged:"" help:"Revoke one token. A tenant's first has the tenant's name."`
		} `cmd:"" group:"operators" help:"Add, list and revoke tokens, each with a role."`
	}{})
}

type tokenArgs struct {
	Name string `arg:"" help:"The token's name."`
	clusterFlags
}

type addTokenCmd struct {
	tokenArgs
	Role     api.Role       `required:"" enum:"tenant,owner,auditor,admin" placeholder:"R" help:"One of ${enum}."`
	Tenant   string         `placeholder:"T" help:"For the role tenant: whose token it is."`
	Models   nameList       `placeholder:"A,B" help:"For the role owner: the names that it may publish, activate and retire."`
	Expires  *time.Duration `placeholder:"D" help:"How long it works, from 1s to 3650d. Default: until it is revoked."`
	Issuer   string         `placeholder:"URL" help:"Make no secret, and take this OIDC issuer's tokens instead."`
	Subject  string         `placeholder:"S" help:"With --issuer: their sub."`
	Audience string         `placeholder:"A" help:"With --issuer: one of their aud."`
}

func (c *addTokenCmd) Run(ctx context.Context, con *console) error {
	t := api.Token{Name: c.Name, Role: c.Role, Tenant: c.Tenant, Models: c.Models, Issuer: c.Issuer, Subject: c.Subject, Audience: c.Audience}
	if c.Expires != nil {
		if err := cluster.CheckPeriod("--expires", *c.Expires); err != nil {
			return usageError(err)
		}
		t.Expires = time.Now().Add(*c.Expires).UTC().Truncate(time.Millisecond)
	}
	if receipt.CheckID(c.Name) != nil {
		return usageError(errors.New("a token's name is " + receipt.IDRule))
	} else if err := grant.Check(t); err != nil {
		return usageError(fmt.Errorf("--%w", err))
	}
	admin, err := c.admin()
	if err != nil {
		return err
	}
	secret, err := admin.AddToken(ctx, t)
	if errors.Is(err, client.ErrUnreachable) {
		err = fmt.Errorf("%w\nIf `token list` then shows %s, revoke it before you add it again", err, c.Name)
	}
	if err != nil {
		return clientError(err)
	}
	con.result(struct {
		api.Token
		Secret string `json:"token"`
	}{t, secret}, "%s", cmp.Or(secret, fmt.Sprintf("The issuer's tokens with that subject and audience now act as %s.", c.Name)))
	return nil
}

type listTokensCmd struct{ clusterFlags }

func (c *listTokensCmd) Run(ctx context.Context, con *console) error {
	admin, err := c.admin()
	if err != nil {
		return err
	}
	tokens, err := admin.Tokens(ctx)
	if err != nil {
		return clientError(err)
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, t := range tokens {
		notes := []string{strings.TrimSpace(fmt.Sprint(t.Role, " ", t.Tenant, strings.Join(t.Models, ",")))}
		if t.Issuer != "" {
			notes = append(notes, fmt.Sprintf("as %q of %q, for %q", t.Subject, t.Issuer, t.Audience))
		}
		if t.Ended != "" {
			notes = append(notes, "ended: "+t.Ended)
		} else if !t.Expires.IsZero() {
			notes = append(notes, "expires "+t.Expires.Format(time.RFC3339))
		}
		fmt.Fprintf(table, "%s\t%s\n", t.Name, strings.Join(notes, "; "))
	}
	table.Flush()
	con.result(map[string]any{"tokens": tokens}, "%s", cmp.Or(strings.TrimSpace(text.String()), "There is none but the admin's."))
	return nil
}

type revokeTokenCmd struct{ tokenArgs }

func (c *revokeTokenCmd) Run(ctx context.Context, con *console) error {
	if err := c.revoke(ctx, con, c.Name, access.RevokeToken, (*client.Client).RevokeToken); err != nil {
		return err
	}
	con.result(map[string]any{"name": c.Name}, "Revoked %s. No gateway takes it again.", c.Name)
	return nil
}

// revoke goes straight to the stores if it has the folder, which then remembers the revocation too.
func (f clusterFlags) revoke(
	ctx context.Context, con *console, name string,
	inFolder func(ctx context.Context, dir, name string) error, atGateway func(*client.Client, context.Context, string) error,
) error {
	admin, err := f.admin()
	switch {
	case err != nil:
		return err
	case receipt.CheckID(name) != nil:
		return usageError(errors.New("a name is " + receipt.IDRule))
	case f.Dir != "":
		return accessError(inFolder(ctx, f.Dir, name))
	}
	if err := atGateway(admin, ctx, name); err != nil {
		return clientError(err)
	}
	keepRestrictions(ctx, con, admin)
	return nil
}

// keepRestrictions follows a change that took access away through a gateway, so that it outlasts the loss of every node's disk.
func keepRestrictions(ctx context.Context, con *console, admin *client.Client) {
	restrictions, err := admin.Restrictions(ctx)
	if err == nil {
		err = access.Keep(restrictions)
	}
	if err != nil && !errors.Is(err, &client.Error{Status: http.StatusForbidden}) { // as a model's owner is
		con.note("warning: the change was made, but this machine has no copy of it for a restore, so take a backup: %v", err)
	}
}
