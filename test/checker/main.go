//go:build linux

// Checker tests the promises of docs/reference/promises.md against real clusters.
//
// It shares no code with the system but the receipt's verifier. It runs the
// sliceproof command and the nodes of cluster.json, speaks to them as clients do,
// records all that is sent and got, and judges the record.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"

	"github.com/alecthomas/kong"

	"github.com/sliceproof/sliceproof/test/checker/clients"
	"github.com/sliceproof/sliceproof/test/checker/history"
	"github.com/sliceproof/sliceproof/test/checker/judge"
)

var commands struct {
	Build buildCmd `cmd:"" help:"Build the system with the dials that let a run set its clocks and slow its disks."`
	Run   runCmd   `cmd:"" help:"Start a cluster on this machine, break it under load, and judge what its clients saw."`
	Watch watchCmd `cmd:"" help:"Load a running cluster while something else breaks it, and judge what its clients saw."`
	Judge judgeCmd `cmd:"" help:"Judge a saved history."`
	Plant plantCmd `cmd:"" help:"Build the system with each of some known bugs, and demand that a run catches it."`

	Storage    storageCmd    `cmd:"" help:"Run PostgreSQL with a synchronous standby, and an S3 server, until interrupted."`
	Timekeeper timekeeperCmd `cmd:"" hidden:""`
	Flood      clients.Flood `cmd:"" hidden:""`
}

type timekeeperCmd struct{}

func (timekeeperCmd) Run(ctx context.Context) error {
	return clients.KeepTime(ctx, os.Stdin, os.Stdout)
}

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	command := kong.Parse(&commands, kong.Name("checker"), kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}

type judgeCmd struct {
	File string `arg:"" type:"existingfile" help:"A history.jsonl.gz."`
}

func (c *judgeCmd) Run() error {
	h, err := history.Read(c.File)
	if err != nil {
		return err
	}
	return pronounce(judge.Judge(h), h.Sweep > 0)
}

const verdictFile = "verdict.json"

// conclude saves and judges a run, even one that ended early with an error.
func conclude(r *history.Recorder, dir string, early error) (err error) {
	r.Edit(func(h *history.History) {
		saved := make(chan error)
		go func() { saved <- h.Write(filepath.Join(dir, "history.jsonl.gz")) }()
		verdict := judge.Judge(h)
		text, _ := json.MarshalIndent(verdict, "", "  ") // it is plain data
		err = errors.Join(early, os.WriteFile(filepath.Join(dir, verdictFile), text, 0o666), pronounce(verdict, early == nil), <-saved)
	})
	return err
}

func pronounce(v judge.Verdict, complete bool) error {
	fmt.Print(v.Figures)
	const shown = 3
	counts := map[history.Promise]int{}
	for _, violation := range v.Violations {
		if counts[violation.Promise]++; counts[violation.Promise] <= shown {
			fmt.Println(violation)
		}
	}
	costs := v.Figures.Costs
	fmt.Printf("%v.\n", costs)
	switch {
	case len(counts) > 0:
		return fmt.Errorf("broken promises: %v", counts)
	case !complete:
		return errors.New("the run ended early")
	case len(v.Figures.Calm.Schedulers) > 1:
		return errors.New("the calm shows nothing: an election lists all that is open, and so hides a request that was passed over")
	case v.Figures.Receipts == 0:
		return errors.New("the run shows nothing: it saw no receipt")
	}
	fmt.Println(acquittal(costs))
	return nil
}

// acquittal is the last word on a run with no violation.
func acquittal(c judge.Costs) string {
	if c.Unexplained() > 0 {
		return "No answer was false. Time was not judged, and what is unexplained breaks promise 5 if the cores were idle: see --timed."
	}
	return "No promise was broken."
}
