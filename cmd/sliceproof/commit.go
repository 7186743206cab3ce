package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Commit commitCmd `cmd:"" help:"Compute a model's commitment, which is the same on every machine."`
	}{})
}

// defaultSlices is the default of --slices.
const defaultSlices = 64

// modelFile is the arguments that name a version of a model.
type modelFile struct {
	File   string `arg:"" help:"An ONNX model: trees, or a prepared or quantized network."`
	Slices int    `default:"64" placeholder:"N" help:"How many slices its finest cut has, if the model can be cut so finely (default: 64)."`
	// Exact fixes the cut, so that runs can be compared and fewer keys are made. The time that this saves was not measured. It is off
	// because coarser cuts are cheaper: a result of the 60M model took 11.2 core-ms with them, and 15.7 with 64 slices alone. Turn it
	// on to measure one cut. See journal/measurements.md.
	Exact bool `help:"Only that cut, and no coarser ones."`
	columnsFlag

	mayBePublished bool // by an earlier release, so that an auditor needs it even if it is unfit
	earlier        bool // whether the file is to be read as release 0.2.0 did
	refusesCodes   bool // since it is to read a table that may have categories' values
}

func (f modelFile) cuts() []int {
	if f.Exact {
		return []int{f.Slices}
	}
	return proof.Cuts(f.Slices)
}

// load imports the model.
func (f modelFile) load(con *console) (*model.Model, error) {
	file, err := f.open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	m, err := importFile(file.File, f.earlier)
	if err := f.check(con, m, err); err != nil || !f.refusesCodes {
		return m, err
	}
	if err := takesCodes(file.File); err != nil {
		return nil, needsCodesFlag(f.File, err)
	}
	return m, nil
}

// largeModelMemory is the default GOMEMLIMIT of a command whose model is too large to hold. It also bounds the keys or proofs that are made at once.
const largeModelMemory = 4 << 30

func importFile(file onnx.File, earlier bool) (*model.Model, error) {
	shelf := model.NewShelf(model.HeldBytes)
	m, err := importer.ImportFile(file, importer.Options{Shelf: shelf, Earlier: earlier})
	if shelf.OnDisk() > 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(largeModelMemory)
		debug.SetGCPercent(25) // Most of the heap is then weights, which cost a collection nothing.
	}
	return m, err
}

func (f modelFile) open() (*onnx.Opened, error) {
	if f.Slices < 1 {
		return nil, usageError(errors.New("--slices must be at least 1"))
	}
	return openONNX(f.File)
}

// openONNX is onnx.Open, with errors that name the file.
func openONNX(path string) (*onnx.Opened, error) {
	file, err := onnx.Open(path)
	if _, named := errors.AsType[*fs.PathError](err); err != nil && !named {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, err
}

// check takes what the importer returned, and names the model's columns.
func (f modelFile) check(con *console, m *model.Model, err error) error {
	if errors.Is(err, importer.ErrUnfit) && f.mayBePublished {
		con.note("warning: %s: %v", f.File, err)
		err = nil
	}
	if unsupported, ok := errors.AsType[*importer.UnsupportedError](err); ok && con.json {
		con.result(map[string]any{"unsupported": unsupported.Nodes}, "")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.File, err)
	}
	if err := f.nameColumns(m.Inputs); err != nil {
		return usageError(fmt.Errorf("--columns: %w", err))
	}
	return nil
}

// manifest compiles a model, unless this program has kept the result of doing so.
func (f modelFile) manifest(ctx context.Context, con *console, m *model.Model) (_ *proof.Manifest, compiled bool, _ error) {
	con.noteIfSlow()
	kept := openKept(m, f.cuts())
	if manifest := kept.get(); manifest != nil {
		return manifest, false, nil
	}
	manifest, err := f.compile(ctx, con, m, kept)
	return manifest, true, err
}

func (f modelFile) compile(ctx context.Context, con *console, m *model.Model, kept keptManifest) (*proof.Manifest, error) {
	bar := con.bar("compiling")
	defer bar.Close()
	manifest, err := proof.Compile(ctx, m, f.cuts(), bar.Set)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.File, err)
	}
	kept.put(manifest)
	return manifest, nil
}

// A cardSummary is what commands report of a version.
type cardSummary struct {
	Commitment   receipt.Digest `json:"commitment"`
	Slices       int            `json:"slices"`
	Parameters   int            `json:"parameters"`
	SecurityBits int            `json:"security_bits"`
}

func summarize(card *receipt.Card) cardSummary {
	return cardSummary{card.Commitment(), card.Slices, card.Parameters, card.SecurityBits()}
}

type commitCmd struct {
	modelFile
	Card string `placeholder:"FILE" help:"Also write the model card, whose SHA-256 the commitment is."`
	// Uncorrected recomputes a migrated version of one of the few files that 0.2.0 read otherwise, which is a gain that has no figure.
	// It is off because that reading is less exact. Turn it on if the commitment differs without it. See journal/one-stop.md.
	Uncorrected bool `help:"Read the file as release 0.2.0 did, for a version that it published."`
}

func (c *commitCmd) Run(ctx context.Context, con *console) error {
	c.mayBePublished, c.earlier = true, c.Uncorrected
	m, err := c.load(con)
	if err != nil {
		return err
	}
	// Whoever asks for a commitment must not have to trust the cache, so this only fills it.
	con.noteIfSlow()
	manifest, err := c.compile(ctx, con, m, openKept(m, c.cuts()))
	if err != nil {
		return err
	}
	if c.Card != "" {
		if err := durable.Overwrite(c.Card, manifest.Card().Bytes(), 0o666); err != nil {
			return err
		}
	}
	s := summarize(manifest.Card())
	if !con.json {
		con.note("%d parameters in %d slices, %d bits of soundness", s.Parameters, s.Slices, s.SecurityBits)
	}
	con.result(s, "%v", s.Commitment)
	return nil
}
