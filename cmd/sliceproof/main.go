// Command sliceproof proves, serves and verifies the results of machine-learning
// models.
//
// This package is flags and wiring, and may import any other. Each command lives
// in the file named for it, adds itself to commands or modelCommands, and has
// the method
//
//	Run(ctx context.Context, con *console) error
//
// whose context ends at the first SIGINT or SIGTERM.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

// Each entry points to a struct with one field, tagged as a kong command.
var commands, modelCommands kong.Plugins

// groups sorts the commands in the help by who uses them.
var groups = []kong.Group{
	{Key: "models", Title: "For whoever has a model:", Description: "sliceproof prove fraud.onnx --tenant acme --requests claims.csv --out proved"},
	{Key: "tenants", Title: "For tenants:", Description: "sliceproof submit claims.csv --name fraud --model COMMITMENT --tenant acme --out receipts"},
	{Key: "checking", Title: "For anyone with a receipt:", Description: "sliceproof verify claim.receipt --model COMMITMENT"},
	{Key: "operators", Title: "For operators:", Description: "sliceproof up --dir cluster"},
	{Key: "measuring", Title: "For measuring:", Description: "sliceproof bench --model large --rate 400"},
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal kills a command that is slow to stop.
	context.AfterFunc(ctx, stop)
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// run executes one command line and returns its exit code.
func run(ctx context.Context, args []string, stdout, stderr io.Writer) (code int) {
	output := &checkedWriter{Writer: stdout}
	stdout = output
	// A line that doesn't parse must still get its error as JSON.
	con := &console{stdout: stdout, stderr: stderr, json: slices.Contains(args, "--json")}
	defer con.flush()
	defer func() {
		if code == exitOK && output.err != nil {
			code = con.fail(fmt.Errorf("the command was carried out, but its output is lost: %w", output.err))
		}
	}()
	defer func() {
		if r := recover(); r != nil {
			code = con.fail(fmt.Errorf("internal error, please report it: %v", r))
		}
	}()

	var cli struct {
		// JSON gives output that a program can read, which is a gain that has no figure. It is off because people read the commands first.
		// Turn it on in scripts. It has no journal entry of its own; journal/clients.md tells of the Python package, which relies on it.
		JSON bool `help:"Write one JSON object to standard output."`
		kong.Plugins
		Model struct{ kong.Plugins } `cmd:"" group:"models" help:"Commit to, publish, activate and retire models."`
	}
	cli.Plugins, cli.Model.Plugins = commands, modelCommands

	helped, helpTo, helpCode := false, stdout, exitOK
	switch {
	case len(args) == 0:
		args, helpTo, helpCode = []string{"--help"}, stderr, exitUsage
	case args[0] == "help":
		args = slices.Concat(args[1:], []string{"--help"})
	case args[0] == "--version":
		args = slices.Concat([]string{"version"}, args[1:])
	}
	parser := kong.Must(&cli,
		kong.Name("sliceproof"),
		kong.Description("Runs a model on your input, and proves the result."),
		kong.ExplicitGroups(groups),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Writers(helpTo, stderr),
		kong.Exit(func(int) { helped = true }),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(con),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)),
	)
	command, err := parser.Parse(args)
	if helped {
		return helpCode
	}
	if err != nil {
		return con.fail(usageError(fmt.Errorf("%w (try --help)", err)))
	}
	con.json = cli.JSON
	if err := runCommand(command); err != nil {
		return con.fail(err)
	}
	return con.succeed()
}

func runCommand(command *kong.Context) (err error) {
	defer model.CatchDisk(&err)
	return runLogged(command)
}

// decodeDuration lets every flag that takes a duration take days.
func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("duration")
	if err != nil {
		return err
	}
	d, err := cluster.ParseDuration(token.String())
	target.SetInt(int64(d))
	return err
}
