package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/csvinput"
	"github.com/sliceproof/sliceproof/internal/receiptdir"
	"github.com/sliceproof/sliceproof/internal/submit"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Submit submitCmd `cmd:"" group:"tenants" help:"Score one request or a file of them, and verify every receipt. Run it again to resume."`
	}{})
}

type submitCmd struct {
	File  string   `arg:"" help:"A request file, or many, one a line, or a .csv file. Standard input is -."`
	Name  string   `help:"The model's name, for requests and commitments that give none."`
	Model []string `required:"" placeholder:"[NAME=]COMMITMENT" help:"The versions whose results are acceptable."`

	Out     string `required:"" placeholder:"DIR" help:"The folder of receipts. It never holds claims or salts."`
	Results string `placeholder:"FILE" help:"Where the results go, a line for each request. The default is DIR/results.jsonl."`
	// NoReceipts saves the folder's disk, about 1.6 KB a claim besides the seals (journal/log.md). It is off because nothing is then
	// left to audit, and a second run fetches every result again. Turn it on if only the scores are wanted. See also
	// journal/bugs/Y2-a-refusal-passed-for-a-failure.md.
	NoReceipts bool `help:"Verify the receipts without keeping them."`
	// NoSalt leaves no key to back up; any gain in speed was not measured. It is off because a receipt then confirms a guess of its
	// claim. Turn it on for claims that are public. See journal/clients.md, "Salts".
	NoSalt bool `help:"Add no salt to the requests that have none. A receipt then confirms a guess of its claim."`
	saltKeyFlag
	BusyLimit time.Duration `default:"10m" help:"Give up once every gateway has been busy for this long. 0 waits for ever."`
	WaitLimit time.Duration `default:"2h" help:"Give up once an accepted request has had no outcome for this long. 0 waits for ever."`

	LogKey string `env:"SLICEPROOF_LOG_KEY" placeholder:"KEY" help:"The cluster's log_key, and after commas any retired ones. With it, each result must be in the log."`
	// AcceptNewLog lets a folder be used again after the log has changed, which is a gain that has no figure. It is off because a
	// rewritten log looks the same. Turn it on for one run, once the operator has explained a restore. See
	// journal/bugs/Y1-a-false-signature-line-hid-a-fork.md.
	AcceptNewLog bool `help:"Continue after a restore or an alarm, though the log is inconsistent with the folder's checkpoint or acceptances."`

	// Only is for the Python package, which reads a data frame by the inputs of some of the pinned versions.
	Only []receipt.Digest `hidden:""`

	tableFlags
	tenantFlags
}

// tenantFlags say who calls a cluster, and how to reach it.
type tenantFlags struct {
	Tenant  string   `required:"" help:"Your name, which every receipt must carry."`
	Gateway []string `env:"SLICEPROOF_GATEWAYS" placeholder:"URL" help:"The gateways."`
	Token   string   `env:"SLICEPROOF_TOKEN" help:"Your token. Prefer the variable: others can see a command line."`
	CA      string   `name:"ca" env:"SLICEPROOF_CA" placeholder:"FILE" help:"The authority of the gateways' certificates, if not a public one."`
	Dir     string   `placeholder:"D" help:"Take the gateways, the authority, the log's key and the token of --tenant from D/cluster.json."`
}

var errSubmitInterrupted = unreachableError(errors.New("interrupted; run it again to resume"))

func (c *submitCmd) Run(ctx context.Context, con *console) error {
	config, err := c.config()
	if err != nil {
		return usageError(err)
	}
	keyFile, err := c.saltKeyFile()
	if err != nil {
		return usageError(err)
	}
	input, private := os.Stdin, []string{keyFile}
	if c.File != "-" {
		if input, err = os.Open(c.File); err != nil {
			return err
		}
		defer input.Close()
		private = append(private, c.File)
	}
	for _, path := range private {
		if isInside(path, c.Out) {
			return usageError(fmt.Errorf("%s is inside --out, which is for others to read: use another folder", path))
		}
	}
	readSaltKey := func() (*client.SaltKey, error) {
		key, err := client.ReadSaltKey(keyFile)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		return key, err
	}
	if config.SaltKey, err = readSaltKey(); err != nil {
		return err
	}
	var report submitReport
	newSaltKey := func() (*client.SaltKey, error) {
		key, err := client.OpenSaltKey(keyFile)
		if err == nil {
			con.note("made the salt key %s\nBack it up: without it, claims can't be sent again or tied to their receipts.", keyFile)
			report.NewSaltKey = keyFile
			if con.json { // even if the run stops early
				con.result(map[string]string{"new_salt_key": keyFile}, "")
			}
		}
		return key, err
	}
	requests, only := csvinput.Text(input), c.Only
	if csvinput.Named(c.File) {
		if len(config.Pinned[c.Name]) == 0 {
			return usageError(errors.New("a CSV file needs --name, and a commitment for that name"))
		}
		versions, err := fetchVersions(ctx, config, config.Pinned[c.Name])
		if ctx.Err() != nil {
			return errSubmitInterrupted
		}
		if err != nil {
			return err
		}
		// A job that has begun can't change its pins, from which its IDs may be derived.
		if _, err := os.Stat(filepath.Join(c.Out, receiptdir.ListFile)); err != nil && versions.unlike != nil {
			return versions.unlike
		}
		only = versions.alike
		rows := csvinput.Requests(input, versions.card, c.options())
		defer rows.Close()
		requests = rows
	}

	bar := con.bar("verified")
	report.Summary, err = submit.Job{
		Config: config, Input: requests, Model: c.Name, Only: only, Out: c.Out, Results: c.Results, NoReceipts: c.NoReceipts,
		ReadSaltKey: readSaltKey, NewSaltKey: newSaltKey, WaitLimit: c.WaitLimit,
		AcceptNewLog: c.AcceptNewLog, BusyLimit: c.BusyLimit, Busy: func(note string) { bar.Close(); con.note("%s", note) },
		Progress: bar.Set, Waiting: func() { con.note("waiting for another run to finish with %s", c.Out) },
	}.Run(ctx)
	bar.Close()
	switch {
	case err != nil && ctx.Err() != nil:
		return errSubmitInterrupted
	case errors.Is(err, client.ErrFork) || errors.Is(err, client.ErrNewIncarnation):
		return fmt.Errorf("%w\nKeep both checkpoints, and ask the operator. To go on all the same, add --accept-new-log", err)
	case errors.Is(err, submit.ErrEvidence):
		return fmt.Errorf("%w\nKeep the folder, and ask the operator. To go on all the same, add --accept-new-log", err)
	case err != nil:
		return clientError(err)
	}
	if config.LogKey == "" {
		con.note("note: without --log-key, the results were not checked against the network's log")
	}
	return reportSubmission(con, report)
}

type submitReport struct {
	submit.Summary
	// NewSaltKey is the key's file, if this run made it.
	NewSaltKey string `json:"new_salt_key,omitempty"`
}

func reportSubmission(con *console, s submitReport) error {
	var outputs strings.Builder
	if s.Requests == 1 {
		for _, t := range s.First.Outputs {
			var values any = t.Data
			if len(t.Text) > 0 {
				values = t.Text
			}
			fmt.Fprintf(&outputs, "%s = %v\n", t.Name, values)
		}
	}
	con.result(s, "%s%d of %d verified, in %s", &outputs, s.Verified, s.Requests, s.Results)
	con.noteSaturated(slices.Sorted(maps.Keys(s.Saturated)), s.Saturated)
	if len(s.Refusals) == 0 {
		return nil
	}
	const shown = 10
	for _, line := range s.Refusals[:min(shown, len(s.Refusals))] {
		con.note("request %d, %s: %s", line.Index, line.ID, line.Error)
	}
	return fmt.Errorf("%d of %d requests have no result; --json gives every reason", len(s.Refusals), s.Requests)
}

func (c *submitCmd) config() (client.Config, error) {
	if c.Out == "" {
		return client.Config{}, errors.New("--out can't be empty")
	}
	if filepath.Base(c.Results) == receiptdir.ListFile {
		return client.Config{}, fmt.Errorf("--results: the name %s is for receipts", receiptdir.ListFile)
	}
	pins, err := parsePins(c.Model, c.Name)
	if err != nil {
		return client.Config{}, fmt.Errorf("--model: %w", err)
	}
	config, err := c.clientConfig(c.LogKey)
	config.Pinned, config.Unsalted = pins, c.NoSalt
	return config, err
}

// clientConfig takes the log's key from the cluster's folder, unless one is given.
func (f tenantFlags) clientConfig(logKey string) (client.Config, error) {
	config := client.Config{Gateways: f.Gateway, Token: f.Token, Tenant: f.Tenant, LogKey: logKey}
	err := receipt.CheckTenant(f.Tenant)
	if err != nil {
		return config, err
	}
	if f.Dir != "" {
		o, err := clusterDir{f.Dir}.operator()
		if err != nil {
			return config, err
		}
		config.Gateways, config.Token, config.RootCAs = o.Gateways, o.Tenants[f.Tenant], o.roots
		if config.Token == "" {
			return config, fmt.Errorf("the cluster in %s has no tenant %q: sliceproof tenant add makes one", f.Dir, f.Tenant)
		}
		config.LogKey = cmp.Or(config.LogKey, o.LogKeys())
	} else if config.RootCAs, err = loadRoots(f.CA); err != nil {
		return config, err
	}
	if len(config.Gateways) == 0 || config.Token == "" {
		return config, errors.New("give --gateway and a token in SLICEPROOF_TOKEN, or --dir and one of its tenants")
	}
	_, err = client.New(config) // a bad URL is wrong usage too
	return config, err
}

// parsePins reads commitments, each of which belongs to defaultName unless it follows "NAME=".
func parsePins(texts []string, defaultName string) (client.Pins, error) {
	pins := client.Pins{}
	for _, text := range texts {
		name, commitment, named := strings.Cut(text, "=")
		if !named {
			name, commitment = "", text
		}
		version, err := receipt.ParseDigest(commitment)
		if err != nil {
			return nil, err
		}
		name = cmp.Or(name, defaultName)
		if name == "" {
			return nil, errors.New("say which model each commitment belongs to, with --name or as NAME=COMMITMENT")
		}
		pins[name] = append(pins[name], version)
	}
	return pins, nil
}

// isInside reports whether path lies below dir. Neither need exist yet.
func isInside(path, dir string) bool {
	relative, err := filepath.Rel(resolve(dir), resolve(path))
	return err == nil && filepath.IsLocal(relative)
}

// resolve makes a path absolute, and follows the links in as much of it as exists.
func resolve(path string) string {
	path, _ = filepath.Abs(path)
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}
