package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Prove proveCmd `cmd:"" group:"models" help:"Prove requests on this machine, with no cluster."`
	}{})
}

type proveCmd struct {
	modelFile
	Tenant   string `required:"" help:"Whose requests they are."`
	Requests string `required:"" placeholder:"R.jsonl" help:"The requests, one a line, or a .csv, .tsv or .parquet file. One without an ID gets its receipt's number."`
	Out      string `required:"" placeholder:"DIR" help:"Where each <line number from 0>.receipt goes."`
	Batch    int    `placeholder:"N" help:"Prove at most so many requests together. Smaller batches take less memory, and more time a request."`
	noSaltFlag
	saltKeyFlag
	tableFlags
	codesFlag
}

func (c *proveCmd) Run(ctx context.Context, con *console) error {
	if err := receipt.CheckTenant(c.Tenant); err != nil {
		return usageError(fmt.Errorf("--%w", err))
	}
	if c.Batch < 0 {
		return usageError(errors.New("--batch must be at least 1"))
	}
	c.refusesCodes = c.doubts(c.Requests)
	m, err := c.load(con)
	if err != nil {
		return err
	}
	// Read the requests first, so that a bad one is refused before the slow compilation.
	ports := receipt.PortsCard(m.Inputs, m.Outputs)
	lines, err := c.readRequests(c.Requests, ports, keep{bare: !c.NoSalt})
	if err != nil {
		return err
	}
	if id, found := repeatedID(lines); found {
		return fmt.Errorf("%s: two requests have the ID %q", c.Requests, id)
	}
	if err := c.addSalts(con, ports, lines); err != nil {
		return err
	}
	if err := durable.MakeDir(c.Out); err != nil {
		return err
	}
	_, err = os.Stat(c.receiptFile(lines[0]))
	replaces := err == nil
	if replaces {
		con.note("warning: %s already has receipts. Those with the same numbers are replaced, and the others stay", c.Out)
	}

	start := time.Now()
	manifest, fresh, err := c.manifest(ctx, con, m)
	if err != nil {
		return err
	}
	prover, err := proof.NewProver(manifest, m)
	if err != nil {
		return err
	}
	compiled := time.Now()
	batches := c.divide(manifest, lines)
	for rest := batches; len(rest) > 0; {
		n := oneStack(manifest, rest)
		var members []proof.Member
		var proved []*receipt.Batch
		for i, each := range rest[:n] {
			bar := con.bar(fmt.Sprintf("proving batch %d of %d", len(batches)-len(rest)+i+1, len(batches)))
			batch, claims := c.newBatch(each)
			member, err := prover.ProveMember(ctx, batch, claims, bar.Set)
			bar.Close()
			if err != nil {
				return err
			}
			members, proved = append(members, member), append(proved, batch)
		}
		if err := proof.SealBatches(ctx, members, proved); err != nil {
			return err
		}
		for i, batch := range proved {
			if err := c.write(manifest.Card(), batch, rest[i].lines); err != nil {
				return err
			}
		}
		rest = rest[n:]
	}

	saturated := noteSaturatedLines(con, lines)
	result := struct {
		cardSummary
		Requests       int                            `json:"requests"`
		Batches        int                            `json:"batches"`
		Saturated      int                            `json:"saturated_requests"`
		Values         map[string]receipt.Saturations `json:"saturated,omitempty"` // by ID
		Replaced       bool                           `json:"replaced_receipts"`
		Compiled       bool                           `json:"compiled"` // and not taken from the cache
		CompileSeconds float64                        `json:"compile_seconds"`
		ProveSeconds   float64                        `json:"prove_seconds"`
	}{summarize(manifest.Card()), len(lines), len(batches), len(saturated), saturated, replaces, fresh, compiled.Sub(start).Seconds(), time.Since(compiled).Seconds()}
	if !con.json {
		con.note("%d proved in %.1f s, with receipts in %s, for the model commitment", result.Requests, result.ProveSeconds, c.Out)
	}
	con.result(result, "%v", result.Commitment)
	return nil
}

// addSalts derives them as submit does.
func (c *proveCmd) addSalts(con *console, card *receipt.Card, lines []requestLine) error {
	if !slices.ContainsFunc(lines, func(line requestLine) bool { return line.bare != nil }) {
		return nil
	}
	path, err := c.saltKeyFile()
	if err != nil {
		return usageError(err)
	}
	_, absent := os.Stat(path)
	key, err := client.OpenSaltKey(path)
	if err != nil {
		return fmt.Errorf("the salt key: %w; give --salt-key or --no-salt", err)
	} else if absent != nil {
		con.note("made the salt key %s\nBack it up: without it, claims can't be tied to their receipts.", path)
	}
	for i := 0; i < len(lines) && err == nil; i++ {
		if request := lines[i].bare; request != nil {
			name := request.ID
			if name == "" {
				name = request.SaltNames(lines[i].id)[1]
			}
			request.Salt, lines[i].bare = key.Salt(c.Tenant, name), nil
			lines[i].claim, err = card.Quantize(request)
		}
	}
	return err
}

func repeatedID(lines []requestLine) (id string, found bool) {
	seen := map[string]bool{}
	for _, line := range lines {
		if seen[line.id] {
			return line.id, true
		}
		seen[line.id] = true
	}
	return "", false
}

// noteSaturatedLines warns of the requests that saturate, and returns them by ID.
func noteSaturatedLines(con *console, lines []requestLine) map[string]receipt.Saturations {
	var ids []string
	byID := map[string]receipt.Saturations{}
	for _, line := range lines {
		if len(line.claim.Saturated) > 0 {
			ids, byID[line.id] = append(ids, line.id), line.claim.Saturated
		}
	}
	con.noteSaturated(ids, byID)
	return byID
}

// A group is the requests of one batch.
type group struct {
	receipt.Class
	lines []requestLine
}

// divide picks the batches' sizes and cuts. It sorts the lines by falling length, so that shorter ones fill a batch's padding.
func (c *proveCmd) divide(manifest *proof.Manifest, lines []requestLine) (batches []group) {
	most, card := cmp.Or(c.Batch, len(lines)), manifest.Card()
	slices.SortStableFunc(lines, func(a, b requestLine) int { return len(b.claim.Codes) - len(a.claim.Codes) })
	for len(lines) > 0 {
		width := len(lines[0].claim.Codes)
		alike := sort.Search(len(lines), func(i int) bool { return len(lines[i].claim.Codes) < width })
		for _, class := range manifest.At(card.LengthOf(width)).Batches(alike, most) {
			n := min(class.Rows, most, len(lines))
			batches, lines = append(batches, group{class, lines[:n]}), lines[n:]
		}
	}
	return batches
}

// oneStack counts the first batches that fit in a stack together.
func oneStack(manifest *proof.Manifest, batches []group) int {
	units := 0
	for i, batch := range batches {
		if units += manifest.Units(batch.Rows, batch.Cut()); proof.SizeFor(units).Units < units {
			return i
		}
	}
	return len(batches)
}

func (c *proveCmd) newBatch(g group) (*receipt.Batch, []receipt.Claim) {
	batch := &receipt.Batch{Rows: g.Rows, Slices: g.Cut()}
	rand.Read(batch.Seed[:])
	var claims []receipt.Claim
	for _, line := range g.lines {
		batch.Entries = append(batch.Entries, receipt.Entry{Tenant: c.Tenant, ID: line.id})
		claims = append(claims, line.claim)
	}
	return batch, claims
}

// write writes a sealed batch's receipts, and notes in the lines what their results say of saturation.
func (c *proveCmd) write(card *receipt.Card, batch *receipt.Batch, lines []requestLine) error {
	for i, entry := range batch.Entries {
		lines[i].claim.Saturated = append(lines[i].claim.Saturated, card.Saturated(entry.Output)...)
	}
	tree, errs := batch.Tree(card), make([]error, len(lines))
	parallel.For(len(lines), func(row int) {
		errs[row] = durable.Overwrite(c.receiptFile(lines[row]), tree.Receipt(row).Bytes(), 0o666)
	})
	return cmp.Or(errs...)
}

func (c *proveCmd) receiptFile(line requestLine) string {
	return filepath.Join(c.Out, fmt.Sprintf("%d.receipt", line.number))
}
