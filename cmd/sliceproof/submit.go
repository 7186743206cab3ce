package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/internal/tool/submit"
	"github.com/sliceproof/sliceproof/internal/tool/verdict"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Submit submitCmd `cmd:"" group:"tenants" help:"Score one request or a file of them, and verify every receipt. Run it again to resume."`
	}{})
}

type submitCmd struct {
	File  string   `arg:"" help:"A request file, or many, one a line, or a .csv, .tsv or .parquet file. Standard input is -."`
	Name  string   `help:"The model's name, for requests and commitments that give none."`
	Model []string `required:"" placeholder:"[NAME=]COMMITMENT" help:"The versions whose results are acceptable."`

	Job jobName `placeholder:"NAME" help:"Send the file as the jobs NAME.0, NAME.1 and so on, which is far quicker for many claims."`
	// Detach frees the caller while a job waits, which is a gain that has no figure. It is off because nothing is verified until fetch
	// is run. Turn it on for a job that may take hours. See journal/job-clients.md.
	Detach       bool          `help:"Return once the jobs are accepted. fetch collects their results."`
	ServiceClass string        `enum:",live,standard,bulk" default:"" placeholder:"live|standard|bulk" help:"How soon the results are due. The default is live, and for a job standard. Only a job can be bulk."`
	Deadline     time.Time     `placeholder:"TIME" help:"When a bulk job is due, in RFC 3339. The default is in 24 hours."`
	LeastLength  int           `placeholder:"N" help:"Prove each request as if it had at least this length, so that its receipt shows less of its own."`
	ReadFirst    time.Duration `default:"30s" help:"With --job: if the file takes longer than this to check, send its first jobs while the rest is checked. 0 checks it all first."`

	resultFlags
	noSaltFlag
	saltKeyFlag
	BusyLimit time.Duration `default:"10m" help:"Give up once every gateway has been busy for this long. 0 waits for ever."`
	WaitLimit time.Duration `default:"2h" help:"Give up once an accepted request has had no outcome for this long. 0 waits for ever, as a bulk job does."`

	// Only and ReadBy are for the Python package, which reads its inputs by the cards of the pinned versions. They are as in submit.Job.
	Only, ReadBy []receipt.Digest `hidden:""`
	// Format is for that package too.
	Format string `hidden:"" enum:",arrays" default:""`

	tableFlags
	codesFlag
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
	job, err := c.job()
	if err != nil {
		return usageError(err)
	}
	config := &job.Config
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
	job.Input, job.Only, job.ReadBy = csvinput.Text(input), c.Only, c.ReadBy
	if c.Format == "arrays" {
		job.Table = readArrays
	} else if csvinput.Named(c.File) {
		if len(config.Pinned[c.Name]) == 0 {
			return usageError(errors.New("a CSV file needs --name, and a commitment for that name"))
		}
		cards, err := fetchAlike(ctx, *config, config.Pinned[c.Name], c.Out)
		if err == nil && c.doubts(c.File) {
			err = refuseCodes(ctx, *config, commitmentsOf(cards))
		}
		if ctx.Err() != nil {
			return errSubmitInterrupted
		}
		if err != nil {
			return err
		}
		job.Input, job.Only, job.ReadBy = input, commitmentsOf(cards), commitmentsOf(cards)
		options := c.options()
		options.InDoubt, options.Others = new(bool), cards[1:]
		job.InDoubt = func() bool { return *options.InDoubt }
		job.Table = func(file io.Reader, yield func(int, *receipt.Request) error) error {
			return csvinput.Read(file, cards[0], options, yield)
		}
	}

	job.ReadSaltKey, job.NewSaltKey = readSaltKey, newSaltKey
	if report.Summary, err = runJob(ctx, con, job); err != nil {
		return err
	}
	if c.Detach {
		con.result(report, "%d requests were accepted; sliceproof fetch --job %s collects their results", report.Requests, c.Job)
		con.noteSaturated(slices.Sorted(maps.Keys(report.Saturated)), report.Saturated)
		return nil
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
		if s.First.TopReasons != nil {
			fmt.Fprintf(&outputs, "top reasons: %s\n", verdict.Reasons(s.First.TopReasons))
		}
	}
	con.result(s, "%s%d of %d verified, in %s", &outputs, s.Verified, s.Requests, s.Results)
	con.noteSaturated(slices.Sorted(maps.Keys(s.Saturated)), s.Saturated)
	if s.Undated != "" {
		con.note("some receipts may have no witness's date, which sliceproof date can get later: %s", s.Undated)
	}
	if len(s.Refusals) == 0 {
		return nil
	}
	const shown = 10
	for _, line := range s.Refusals[:min(shown, len(s.Refusals))] {
		con.note("request %d, %s: %s", line.Index, line.ID, line.Error)
	}
	return fmt.Errorf("%d of %d requests have no result; --json gives every reason", len(s.Refusals), s.Requests)
}

func (c *submitCmd) job() (submit.Job, error) {
	job, err := c.resultFlags.job(c.tenantFlags, c.Model, c.Name)
	job.Name, job.Detach, job.ServiceClass, job.Deadline = string(c.Job), c.Detach, c.ServiceClass, c.Deadline
	job.Config.Unsalted, job.BusyLimit, job.WaitLimit = c.NoSalt, c.BusyLimit, c.WaitLimit
	job.Config.LeastLength, job.ReadFirst = c.LeastLength, c.ReadFirst
	names, bulk := slices.Collect(maps.Keys(job.Config.Pinned)), c.ServiceClass == "bulk"
	if bulk {
		job.WaitLimit = 0
	}
	switch {
	case err != nil:
	case slices.Contains(names, ""):
		err = errUnnamedPin
	case c.LeastLength < 0 || c.LeastLength > receipt.MaxLength:
		err = fmt.Errorf("--least-length must be at most %d", receipt.MaxLength)
	case c.Job == "" && (c.Detach || bulk):
		err = errors.New("--detach and --service-class bulk need --job")
	case !c.Deadline.IsZero() && !bulk:
		err = errors.New("--deadline needs --service-class bulk")
	case c.Job != "" && c.Name == "" && len(names) > 1:
		err = errors.New("a job is for one model: say which with --name")
	case c.Job != "":
		job.Model = cmp.Or(c.Name, names[0])
	}
	return job, err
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

var errUnnamedPin = errors.New("--model: say which model each commitment belongs to, with --name or as NAME=COMMITMENT")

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
