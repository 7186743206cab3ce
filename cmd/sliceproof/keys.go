package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
)

func init() {
	commands = append(commands, &struct {
		Keys struct {
			Replace replaceKeyCmd `cmd:"" logged:"" help:"Replace a key while the cluster runs."`
			Retire  retireKeyCmd  `cmd:"" logged:"" help:"Stop a replaced key from working, once every node has the new one."`
			Status  keysStatusCmd `cmd:"" help:"Show which nodes have their newest keys, when their certificates expire, and any token that cluster.json lacks."`
		} `cmd:"" group:"operators" help:"Replace the authority, certificates, tokens, the log's key and the master key."`
	}{})
}

type replaceKeyCmd struct {
	Kind      deploy.KeyKind `arg:"" enum:"authority,certificates,admin-token,enrolment-token,log-key,master-key" help:"One of ${enum}."`
	Nodes     []string       `arg:"" optional:"" help:"For certificates: whose. Default: every node's, and the operator's."`
	MasterKey string         `type:"path" placeholder:"FILE" help:"For master-key: the new one. Default: one is drawn, and saved in the cluster's folder."`
	clusterDir
	// KeepOld gives the key's holders time to change over with no refusals. That gain was not measured. It is off because a key is
	// often replaced for having been stolen. Turn it on for a planned change. See journal/keys.md.
	KeepOld bool `help:"Leave the old key working until 'keys retire'. The log's key always is, since tenants have pinned it."`
}

func (c *replaceKeyCmd) Run(ctx context.Context, con *console) error {
	if len(c.Nodes) > 0 && c.Kind != deploy.Certificates {
		return usageError(errors.New("only certificates are replaced node by node"))
	}
	if _, err := loadLayout(c.Dir); err != nil {
		return err
	}
	var untold deploy.Untold
	var err error
	switch {
	case c.Kind == deploy.MasterKey:
		untold, err = addMasterKey(ctx, con, c.Dir, c.MasterKey)
	case c.MasterKey != "":
		err = usageError(errors.New("--master-key is for replacing master-key"))
	default:
		untold, err = deploy.ReplaceKey(ctx, c.Dir, c.Kind, c.Nodes)
	}
	if err != nil {
		return err
	}
	keep := c.KeepOld || c.Kind == deploy.LogKey || c.Kind == deploy.Certificates
	if len(untold) == 0 && !keep {
		return (&retireKeyCmd{Kind: c.Kind, clusterDir: c.clusterDir}).Run(ctx, con)
	}
	if c.Kind == deploy.Certificates {
		return reportKey(con, c.Dir, c.Kind, untold, "")
	}
	return reportKey(con, c.Dir, c.Kind, untold, fmt.Sprintf("The old one works until you run: sliceproof keys retire %s --dir %s", c.Kind, c.Dir))
}

type retireKeyCmd struct {
	Kind deploy.KeyKind `arg:"" enum:"authority,admin-token,enrolment-token,log-key,master-key" help:"One of ${enum}."`
	clusterDir
	// Force retires a key while a node is down, which is a gain that has no figure. It is off because such a node is shut out until
	// its keys are copied to it. Turn it on if the key was stolen, or the node is gone for good. See journal/keys.md and
	// journal/bugs/fixed/U16-a-node-that-missed-both-steps.md.
	Force bool `help:"Go on without the nodes that don't answer. Each needs its keys.json copied before it can rejoin."`
}

func (c *retireKeyCmd) Run(ctx context.Context, con *console) error {
	if _, err := loadLayout(c.Dir); err != nil {
		return err
	}
	unretired, err := deploy.Unretired(c.Dir)
	if err != nil {
		return err
	}
	var untold deploy.Untold
	if c.Kind == deploy.MasterKey {
		untold, err = access.RetireMasterKeys(ctx, c.Dir, c.Force)
		if unkept := access.KeepRetiredMasterKeys(c.Dir); unkept != nil && err == nil {
			con.note("warning: only the cluster and its folder have a record that the old key is retired: %v", unkept)
		}
	} else {
		untold, err = deploy.RetireKey(ctx, c.Dir, c.Kind, c.Force)
	}
	if _, ok := errors.AsType[deploy.Untold](err); ok {
		return unreachableError(fmt.Errorf("%w\nNothing was retired. %s Then run 'keys retire %s', or give that --force", err, copyKeys, c.Kind))
	}
	if err != nil {
		return accessError(err)
	}
	if len(untold) > 0 {
		return reportKey(con, c.Dir, c.Kind, untold, "The old one is retired at the nodes that answered.")
	}
	if c.Kind != deploy.MasterKey { // of which the stores were told first
		err = access.RevokeRetiredKeys(ctx, c.Dir)
	}
	if err != nil {
		return unreachableError(fmt.Errorf("every node has retired the old one, but a gateway that starts from an old folder may not hear of that: %w\n"+
			"Once every store runs, run 'keys retire %s'", err, c.Kind))
	}
	if !slices.Contains(unretired, c.Kind) {
		con.result(map[string]any{"kind": c.Kind}, "No earlier %s was left to retire. The nodes have only the present one.", c.Kind)
		return nil
	}
	return reportKey(con, c.Dir, c.Kind, nil, "The old one is retired.")
}

const copyKeys = "Copy each such node's keys.json to its host, where a running node takes it up within a second."

// reportKey says what the key now is, and what has become of the old one.
func reportKey(con *console, dir string, kind deploy.KeyKind, untold deploy.Untold, old string) error {
	l, err := deploy.Load(dir)
	if err != nil {
		return err
	}
	object, text := map[string]any{"kind": kind}, "The certificates are new, and last a year."
	switch kind {
	case deploy.Authority:
		text = "The new authority is in ca.pem. Tenants' copies of that go on working if they are from before no more than three replacements, counting interrupted ones."
	case deploy.AdminToken:
		text = "The admin's new token is in cluster.json."
	case deploy.EnrolmentToken:
		text = "The new enrolment token is in replica/keys.json."
	case deploy.MasterKey:
		text = "Take a new backup. The earlier ones need the master key that they were taken under."
	case deploy.LogKey:
		object["log_key"], object["retired_log_keys"] = l.LogKey, l.RetiredLogKeys
		text = "Give tenants the log's keys, of which the first is the new one:\n  " + l.LogKeys()
	}
	con.result(object, "%s", strings.TrimSpace(text+"\n"+old))
	if len(untold) > 0 {
		return unreachableError(fmt.Errorf("%w\n%s", untold, copyKeys))
	}
	return nil
}

type keysStatusCmd struct{ clusterDir }

func (c *keysStatusCmd) Run(ctx context.Context, con *console) error {
	if _, err := loadLayout(c.Dir); err != nil {
		return err
	}
	status, err := deploy.KeysOf(ctx, c.Dir)
	if err != nil {
		return err
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "node\tkeys\tits certificate ends\tits public one\tits authority's")
	for _, n := range status.Nodes {
		if n.Error != "" {
			fmt.Fprintf(table, "%s\tunknown\t%s\n", n.Name, n.Error)
			continue
		}
		fmt.Fprintf(table, "%s\t%s", n.Name, map[bool]string{true: "newest", false: "OUT OF DATE"}[n.Current])
		for _, of := range []string{"node", "public", "authority"} {
			if fmt.Fprint(table, "\t"); !n.Expires[of].IsZero() {
				fmt.Fprint(table, n.Expires[of].Format(time.DateOnly))
			}
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	for _, kind := range status.Unretired {
		fmt.Fprintf(&text, "An earlier %s has not been retired.\n", kind)
	}
	for _, kind := range status.Interrupted {
		fmt.Fprintf(&text, "A replacement was interrupted. Run it again: sliceproof keys replace %s --dir %s\n", kind, c.Dir)
	}
	for _, kind := range status.Lost {
		fmt.Fprintf(&text, "This folder's %s has been retired, and no node uses it. Run: sliceproof keys replace %[1]s --dir %s\n", kind, c.Dir)
	}
	strays, err := access.Strays(ctx, c.Dir)
	if err != nil {
		fmt.Fprintf(&text, "The tenants' tokens could not be checked: %v\n", err)
	}
	for _, tenant := range strays {
		fmt.Fprintf(&text, "%s has a token that cluster.json lacks. Unless you know who has each that `token list` shows, run: sliceproof tenant revoke %[1]s --dir %s\n", tenant, c.Dir)
	}
	con.result(struct {
		*deploy.KeysStatus
		Strays []string `json:"stray_tenants"` // null if they could not be checked
	}{status, strays}, "%s", strings.TrimSpace(text.String()))
	return nil
}
