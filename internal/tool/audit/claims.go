package audit

// This file ties a folder's results to the claims themselves. A receipt shows only a salted commitment to its input, so it says
// neither that the insurer's table has what was scored, nor that one claim was scored under two IDs.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/base/spill"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/internal/tool/jsonl"
	"github.com/sliceproof/sliceproof/receipt"
)

// Claims are what a folder's results are said to be of.
type Claims struct {
	// Tables are files as submit takes them. A row with no ID has its number from 0, as in a job.
	Tables []string
	// Decimal is as in csvinput.Options.
	Decimal byte
	// Salt derives a request's salt from the tenant's key. It is nil if there is no key.
	Salt func(tenant, id string) []byte
}

// A ClaimsReport is the part of a report that needs the claims.
type ClaimsReport struct {
	// Tied counts the results that are of the row with their ID. Any other is a problem.
	Tied int `json:"tied"`
	// Unscored counts the tables' IDs that have no result.
	Unscored int `json:"unscored"`
	// Renamed counts the IDs under which a tenant had the values scored that it also had scored under an ID that sorts before them.
	// Two claims may have the same values, so that is no problem in itself. RenamedIDs lists the first hundred.
	Renamed    int        `json:"renamed"`
	RenamedIDs []Renaming `json:"renamed_ids,omitempty"`
}

// A Renaming is two IDs of one tenant that have the same values.
type Renaming struct {
	Tenant string `json:"tenant"`
	ID     string `json:"id"`
	SameAs string `json:"same_as"`
}

// A claim is one reading of a table's row.
type claim struct {
	table, line int
	// layout is that of the cards by which the row was read. It is anyLayout for a request in JSON.
	layout int
	// encoded has the salt and the inputs.
	encoded record
}

const anyLayout = 0

type claimCheck struct {
	*tally
	report *Report
	// layouts numbers the cards from 1, alike if they read a table alike. unread has the first table or row that each could not read.
	layouts map[receipt.Digest]int
	unread  map[int]error
	// secret keys the claims' digests, so that the rows confirm no guess of a claim.
	secret string
	// byValues has a record for each result that is tied: the claim's digest, the tenant and the ID.
	byValues spill.Sorter
}

func newClaimCheck(t *tally, report *Report) *claimCheck {
	report.Claims = new(ClaimsReport)
	return &claimCheck{tally: t, report: report, layouts: map[receipt.Digest]int{}, unread: map[int]error{}, secret: rand.Text()}
}

func (c *claimCheck) close() { c.byValues.Close() }

// readTables returns an error for a table that no version can read.
func (c *claimCheck) readTables(ctx context.Context) error {
	readers := c.numberLayouts()
	for table, path := range c.Claims.Tables {
		if !csvinput.Named(path) {
			if err := c.readTable(ctx, table, anyLayout, nil); err != nil {
				return err
			}
			continue
		}
		var refusals []error
		for i, card := range readers {
			if err := c.readTable(ctx, table, i+1, card); err != nil {
				c.noteUnread(i+1, err)
				refusals = append(refusals, err)
			}
		}
		if len(refusals) > 0 && len(refusals) == len(readers) {
			return refusals[0]
		}
	}
	return ctx.Err()
}

func (c *claimCheck) noteUnread(layout int, reason error) {
	c.unread[layout] = cmp.Or(c.unread[layout], reason)
}

// numberLayouts returns one card of each layout.
func (c *claimCheck) numberLayouts() (readers []*receipt.Card) {
	numbers := map[string]int{}
	for _, v := range c.report.Versions {
		card := c.cards[v.Commitment]
		ports := slices.Clone(card.Inputs)
		for i, p := range ports {
			if p.Datatype != "BYTES" { // how numbers become codes does not change how they are read
				ports[i] = receipt.Port{Name: p.Name, Datatype: p.Datatype, Shape: p.Shape, Lengths: p.Lengths, Columns: p.Columns}
			}
		}
		key, _ := json.Marshal([]any{card.Format, ports}) // a card is made of JSON
		if numbers[string(key)] == 0 {
			readers = append(readers, card)
			numbers[string(key)] = len(readers)
		}
		c.layouts[v.Commitment] = numbers[string(key)]
	}
	return readers
}

func (c *claimCheck) readTable(ctx context.Context, table, layout int, card *receipt.Card) error {
	path := c.Claims.Tables[table]
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	index, lastLine := -1, 0
	add := func(line int, request *receipt.Request) error {
		if line != lastLine || card == nil { // a table's row may come in several readings
			index, lastLine = index+1, line
		}
		id := request.ID
		if id == "" {
			id = strconv.Itoa(index)
		}
		c.byOwnID.Add(record{}.name(id).flag(false).number(table).number(layout).number(line).text(string(request.Salt)).tensors(request.Inputs))
		return ctx.Err()
	}
	if card == nil {
		err = jsonl.Read(csvinput.Text(file), receipt.ParseScoredRequest, add)
	} else { // the input commitments show whether the columns were in order
		skipped := func(reason error) { c.noteUnread(layout, fmt.Errorf("%s: %w", path, reason)) }
		err = csvinput.Read(file, card, csvinput.Options{InOrder: true, Search: true, Skipped: skipped, Decimal: c.Claims.Decimal}, add)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// add takes a record of the ID that the candidates have. A table must not have an ID with two sets of values, or it could show one
// to its reader and the other to the audit.
func (c *claimCheck) add(candidates []*claim, id string, from record) []*claim {
	row := &claim{table: from.takeNumber(), layout: from.takeNumber(), line: from.takeNumber()}
	row.encoded = from
	sameReader := func(other *claim) bool { return other.table == row.table && other.layout == row.layout }
	first := slices.IndexFunc(candidates, sameReader)
	switch {
	case first < 0 || candidates[first].line == row.line:
		return append(candidates, row)
	case !slices.ContainsFunc(candidates, func(other *claim) bool { return sameReader(other) && slices.Equal(other.encoded, row.encoded) }):
		c.report.problem("%v: the ID %s has other values in line %d", c.placeOf(row), id, candidates[first].line)
	}
	return candidates
}

func (c *claimCheck) placeOf(row *claim) place { return place{c.Claims.Tables[row.table], row.line} }

func (c *claimCheck) fits(row *claim, r *scored) bool {
	return row.layout == anyLayout || row.layout == c.layouts[r.model]
}

// match sets a result's claim, if some candidate has its input commitment. It is safe for concurrent use.
func (c *claimCheck) match(r *scored) {
	for _, row := range r.candidates {
		if !c.fits(row, r) {
			continue
		}
		from := row.encoded
		request := receipt.Request{Salt: []byte(from.takeText()), Inputs: from.takeTensors()}
		salts := [][]byte{request.Salt} // as it is, which is how --no-salt sends it
		if len(request.Salt) == 0 && c.Claims.Salt != nil {
			salts = [][]byte{c.Claims.Salt(r.Tenant, r.wholeID()), nil}
		}
		for _, request.Salt = range salts {
			if quantized, err := c.cards[r.model].Quantize(&request); err == nil && quantized.Commitment() == r.input {
				slices.SortFunc(request.Inputs, func(a, b receipt.Tensor) int { return cmp.Compare(a.Name, b.Name) })
				r.claim = sha256.Sum256(record(c.secret).values(normalized(request.Inputs)))
				return
			}
		}
	}
}

// count reports a result that match has seen.
func (c *claimCheck) count(r *scored) {
	if r.claim != (receipt.Digest{}) {
		c.report.Claims.Tied++
		c.byValues.Add(record{}.digest(r.claim).name(r.Tenant).name(r.ID))
		return
	}
	name := fmt.Sprintf("the result %s of %q", r.wholeID(), r.Tenant)
	switch i := slices.IndexFunc(r.candidates, func(row *claim) bool { return c.fits(row, r) }); {
	case i >= 0 && c.Claims.Salt == nil:
		c.report.problem("%v: %s is of other values, or has a salt, which needs the tenant's key", c.placeOf(r.candidates[i]), name)
	case i >= 0:
		c.report.problem("%v: %s is of other values, or was salted with another key", c.placeOf(r.candidates[i]), name)
	case c.unread[c.layouts[r.model]] != nil:
		c.report.problem("%s has no claim: no row that can be read has the ID %s. The first that can't be is %v", name, r.ID, c.unread[c.layouts[r.model]])
	default:
		c.report.problem("%s has no claim: no row has the ID %s, in a column named id", name, r.ID)
	}
}

func (c *claimCheck) findRenamed() error {
	var values receipt.Digest
	var first Renaming // whose ID is the last with those values, and SameAs the first
	for sorted, err := range c.byValues.Sorted() {
		if err != nil {
			return err
		}
		from := record(sorted)
		switch digest, tenant, id := from.takeDigest(), from.takeName(), from.takeName(); {
		case digest != values || tenant != first.Tenant:
			values, first = digest, Renaming{tenant, id, id}
		case id != first.ID:
			first.ID = id
			if c.report.Claims.Renamed++; c.report.Claims.Renamed <= maxProblems {
				c.report.Claims.RenamedIDs = append(c.report.Claims.RenamedIDs, first)
			}
		}
	}
	return nil
}
