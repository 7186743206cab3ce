package audit

// This file ties a folder's results to the claims themselves. A receipt shows only a salted commitment to its input, so it says
// neither that the insurer's table has what was scored, nor that one claim was scored under two IDs.

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/spill"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
)

// Claims are what a folder's results are said to be of.
type Claims struct {
	// Tables are files as submit takes them. A row with no ID has its number from 0.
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
	// Unscored counts the tables' rows that no result is of.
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

type claimCheck struct {
	*tally
	report *Report
	// layouts numbers the cards from 1, alike if they read a table alike.
	layouts map[receipt.Digest]int
	// refused has the readings that ended in an error.
	refused map[reading]error
	// secret keys the claims' digests, so that the rows confirm no guess of a claim.
	secret string
	// byValues has a record for each result that is tied: the claim's digest, the tenant and the ID.
	byValues spill.Sorter
}

func newClaimCheck(t *tally, report *Report) *claimCheck {
	report.Claims = new(ClaimsReport)
	return &claimCheck{tally: t, report: report, layouts: map[receipt.Digest]int{}, refused: map[reading]error{}, secret: rand.Text()}
}

func (c *claimCheck) close() { c.byValues.Close() }

// add takes the next row of those that may be a result's claim. A table must not have an ID twice, or it could show one row to the
// audit and the other to a query, or count a claim twice in a join.
func (c *claimCheck) add(candidates []*claim, row *claim) []*claim {
	first := slices.IndexFunc(candidates, func(other *claim) bool { return other.reading == row.reading && other.id == row.id })
	switch {
	case first < 0 || row.id == "" || candidates[first].line == row.line:
		return append(candidates, row)
	case slices.Equal(candidates[first].encoded, row.encoded):
		c.report.problem("%v: the ID %s is in line %d too", c.placeOf(row), row.id, candidates[first].line)
	default:
		c.report.problem("%v: the ID %s has other values in line %d", c.placeOf(row), row.id, candidates[first].line)
	}
	return candidates
}

func (c *claimCheck) placeOf(row *claim) place { return place{c.Claims.Tables[row.table], row.line} }

// fits reports whether a row has a result's ID or number, and was read for its version.
func (c *claimCheck) fits(row *claim, r *scored) bool {
	return (row.id == "" || row.id == r.ID) && (row.layout == anyLayout || row.layout == c.layouts[r.model])
}

// match finds the candidates that have a result's input commitment, and takes its mark from those. It is safe for concurrent use.
func (c *claimCheck) match(r *scored) {
	for _, row := range r.candidates {
		if !c.fits(row, r) || row.unread != "" || c.refused[row.reading] != nil {
			continue
		}
		from := row.encoded
		request := receipt.Request{Salt: []byte(from.takeText()), Inputs: from.takeTensors()}
		salts := [][]byte{request.Salt} // as it is, which is how --no-salt sends it
		if len(request.Salt) == 0 && c.Claims.Salt != nil {
			for _, name := range request.SaltNames(r.wholeID()) {
				salts = slices.Insert(salts, len(salts)-1, c.Claims.Salt(r.Tenant, name))
			}
		}
		for _, request.Salt = range salts {
			if quantized, err := c.cards[r.model].Quantize(&request); err == nil && quantized.Commitment() == r.input {
				slices.SortFunc(request.Inputs, func(a, b receipt.Tensor) int { return cmp.Compare(a.Name, b.Name) })
				r.claim = sha256.Sum256(record(c.secret).values(normalized(request.Inputs)))
				r.tied, r.inputMarked = append(r.tied, row), len(quantized.Saturated) > 0
				break
			}
		}
	}
}

// count reports a result that match has seen.
func (c *claimCheck) count(r *scored) {
	if r.tied == nil {
		c.reportUntied(r)
		return
	}
	for _, row := range r.tied {
		row.isTied = true
	}
	if r.inputMarked && !r.marked {
		c.report.saturated(receiptdir.Key{Tenant: r.Tenant, ID: r.wholeID()})
	}
	if r.inputMarked && r.isSaidUnmarked {
		c.report.problem("%v: the result %s is said not to be marked in a table of scores, and its claim is marked"+allowAdvice, c.placeOf(r.tied[0]), r.wholeID())
	}
	id := r.ID
	if r.isNumbered() {
		id = r.wholeID()
	}
	c.report.Claims.Tied++
	c.byValues.Add(record{}.digest(r.claim).name(r.Tenant).name(id))
}

func (c *claimCheck) reportUntied(r *scored) {
	name := fmt.Sprintf("the result %s of %q", r.wholeID(), r.Tenant)
	var refusal error
	for table := range c.Claims.Tables {
		refusal = cmp.Or(refusal, c.refused[reading{table, c.layouts[r.model]}])
	}
	switch i := slices.IndexFunc(r.candidates, func(row *claim) bool { return c.fits(row, r) && c.refused[row.reading] == nil }); {
	case i < 0 && refusal != nil:
		c.report.problem("%s has no claim: no table that its version can read has the ID %s. The first that it can't is %v", name, r.ID, refusal)
	case i < 0:
		c.report.problem("%s has no claim: no row has the ID %s, in a column named id", name, r.ID)
	case r.candidates[i].unread != "":
		c.report.problem("%s has no claim that its version can read: %q, %s", name, c.Claims.Tables[r.candidates[i].table], r.candidates[i].unread)
	case c.Claims.Salt == nil:
		c.report.problem("%v: %s is of other values, or has a salt, which needs the tenant's key", c.placeOf(r.candidates[i]), name)
	default:
		c.report.problem("%v: %s is of other values, or was salted with another key", c.placeOf(r.candidates[i]), name)
	}
}

// countRows is given the candidates of an ID, once all of its results have been counted. Those of one row are neighbours.
func (c *claimCheck) countRows(candidates []*claim) {
	isRead, isTied, unread := false, false, ""
	for i, row := range candidates {
		if c.refused[row.reading] == nil {
			isRead, isTied, unread = isRead || row.unread == "", isTied || row.isTied, cmp.Or(unread, row.unread)
		}
		if i+1 < len(candidates) && row.isSameRow(candidates[i+1]) {
			continue
		}
		if !isRead && unread != "" {
			c.report.problem("%q has a row that can't be read: %s", c.Claims.Tables[row.table], unread)
		}
		if !isTied && (isRead || unread != "") {
			c.report.Claims.Unscored++
		}
		isRead, isTied, unread = false, false, ""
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
