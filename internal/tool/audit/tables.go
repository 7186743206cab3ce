package audit

// This file reads the tables of claims. An examiner queries the same files with other programs, so the reading is strict: a row that
// the audit passed over could say anything to those.

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/internal/tool/jsonl"
	"github.com/sliceproof/sliceproof/receipt"
)

// A reading is one table, as the cards of one layout read it.
type reading struct {
	table int
	// layout is anyLayout for requests in JSON.
	layout int
}

const anyLayout = 0

// A claim is what one reading made of a table's row.
type claim struct {
	reading
	line int
	// id is empty if the row has none that can be read. The row then goes by its number.
	id string
	// unread says why the row gave no request. If it is empty, encoded has the request's salt and inputs.
	unread  string
	encoded record
	// isTied says that some result is of this claim.
	isTied bool
}

// derivedID is what submit names a lone request that has no ID: a name for the whole input, and then the request's number.
var derivedID = regexp.MustCompile(`^([0-9a-f]{24}-)([0-9]+)$`)

// splitDerived returns any other ID whole, as the second part. Results and rows meet by that part.
func splitDerived(id string) (series, rest string) {
	if parts := derivedID.FindStringSubmatch(id); parts != nil {
		return parts[1], parts[2]
	}
	return "", id
}

// readTables returns an error for a table that no version can read.
func (c *claimCheck) readTables(ctx context.Context) error {
	readers := c.numberLayouts()
	for table, path := range c.Claims.Tables {
		if !csvinput.Named(path) {
			if err := c.readTable(ctx, reading{table, anyLayout}, nil); err != nil {
				return err
			}
			continue
		}
		var refusals []error
		for i, card := range readers {
			if err := c.readTable(ctx, reading{table, i + 1}, card); err != nil {
				c.refused[reading{table, i + 1}], refusals = err, append(refusals, err)
			}
		}
		if len(refusals) > 0 && len(refusals) == len(readers) {
			return refusals[0]
		}
	}
	return ctx.Err()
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

func (c *claimCheck) readTable(ctx context.Context, r reading, card *receipt.Card) error {
	path := c.Claims.Tables[r.table]
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	number, lastLine := -1, 0
	begin := func(line int, id, unread string) record {
		if line != lastLine || card == nil { // a table's row may come in several spellings
			number, lastLine = number+1, line
		}
		if card == nil && !c.wasSubmitted { // prove counts blank lines too
			number = line - 1
		}
		_, key := splitDerived(id)
		if id == "" {
			key = strconv.Itoa(number)
		}
		return record{}.name(key).flag(false).number(r.table).number(line).number(r.layout).name(id).text(unread)
	}
	add := func(line int, request *receipt.Request) error {
		c.byOwnID.Add(begin(line, request.ID, "").text(string(request.Salt)).tensors(request.Inputs))
		return ctx.Err()
	}
	if card == nil {
		err = jsonl.Read(csvinput.Text(file), receipt.ParseScoredRequest, add)
	} else { // the input commitments show whether the columns were in order
		unread := func(line int, id string, reason error) { c.byOwnID.Add(begin(line, id, reason.Error())) }
		err = csvinput.Read(file, card, csvinput.Options{InOrder: true, Search: true, Unread: unread, Decimal: c.Claims.Decimal}, add)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// takeClaim reads what follows the key and the flag in a row's record.
func takeClaim(from record) *claim {
	row := new(claim)
	row.table, row.line, row.layout = from.takeNumber(), from.takeNumber(), from.takeNumber()
	row.id, row.unread = from.takeName(), from.takeText()
	row.encoded = from
	return row
}

func (row *claim) isSameRow(other *claim) bool {
	return row.table == other.table && row.line == other.line
}
