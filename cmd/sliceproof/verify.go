package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/internal/tool/verdict"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

func init() {
	commands = append(commands, &struct {
		Verify verifyCmd `cmd:"" group:"checking" help:"Check a receipt, with no network and no weights."`
	}{})
}

// The optional flags are pointers, so that an empty one, as from a shell
// variable that was never set, can't turn its check off.
type verifyCmd struct {
	File            string          `arg:"" help:"A receipt."`
	Model           receipt.Digest  `required:"" placeholder:"COMMITMENT" help:"The model that it must be for."`
	Tenant          *string         `help:"The tenant that it must be for."`
	ID              *string         `help:"The request ID that it must be for."`
	Request         *string         `placeholder:"R.json" help:"The request that it must be for: its input, its salt and any ID."`
	InputCommitment *receipt.Digest `placeholder:"HEX" help:"The input commitment that it must have."`
	Inclusion       *string         `and:"log" placeholder:"FILE" help:"The proof that the network's log holds the receipt."`
	LogKey          *string         `and:"log" placeholder:"KEY" help:"The log's key, from your own records, and after commas any retired ones."`
	Witness         []string        `sep:"none" placeholder:"KEY" help:"A witness that must have cosigned the inclusion file. Prints its date. May be repeated."`
	LoggedBefore    *moment         `placeholder:"TIME" help:"The time by which each --witness must have: as in RFC 3339, or the start of a day in UTC, such as 2027-01-31."`
	Inputs          bool            `hidden:"" help:"Print the inputs that the receipt's model takes, as model inputs does, for the Python package."`
	SaltKey         string          `placeholder:"FILE" help:"If --request has no salt: the key from which submit, prove or the gateways gave it one."`
}

func (c *verifyCmd) Run(_ context.Context, con *console) error {
	debug.SetGCPercent(800) // one receipt then needs no collection, which would take a third of the time
	question, err := c.question()
	if err != nil {
		return err
	}
	v := verdict.Judge(new(receipt.Verifier), question)
	switch {
	case v.Kind == verdict.BadLogKey, v.Kind == verdict.BadWitness:
		return usageError(errors.New(v.Detail))
	case v.Kind == verdict.BadRequest:
		return fmt.Errorf("%s: %s", *c.Request, v.Detail)
	case v.Kind != verdict.Verified:
		return fmt.Errorf("%s is rejected: %s", c.File, v.Detail)
	case c.Inputs:
		r, err := receipt.ParseUnverified(question.Receipt)
		if err == nil {
			con.result(map[string]any{"inputs": describeInputs(r.Card.Inputs)}, "%s", strings.Join(inputLines(r.Card.Inputs), "\n"))
		}
		return err
	}
	object := struct {
		*receipt.Result
		Logged      *logproof.Logged `json:"logged,omitempty"`
		WitnessedAt time.Time        `json:"witnessed_at,omitzero"`
	}{v.Result, v.Logged, v.WitnessedAt}
	con.result(object, "%s", v.Text)
	for _, warning := range v.Warnings {
		con.note("warning: %s", warning)
	}
	return nil
}

func (c *verifyCmd) question() (q verdict.Question, err error) {
	q = verdict.Question{Model: new(c.Model.String()), Tenant: c.Tenant, ID: c.ID, Witnesses: c.Witness}
	if c.Witness != nil && c.Inclusion == nil || c.LoggedBefore != nil && c.Witness == nil {
		return q, usageError(errors.New("--witness needs --inclusion, and --logged-before needs --witness: the log's own times are only the operator's word"))
	}
	if c.LoggedBefore != nil {
		q.LoggedBefore = &c.LoggedBefore.start
	}
	for _, flag := range []*string{c.Tenant, c.ID, c.Request} {
		if flag != nil && *flag == "" {
			return q, usageError(errors.New("--tenant, --id and --request can't be empty"))
		}
	}
	if c.InputCommitment != nil {
		q.InputCommitment = new(c.InputCommitment.String())
	}
	if c.SaltKey != "" {
		q.Salt = c.salt
	}
	if c.Request != nil {
		if csvinput.Named(*c.Request) {
			return q, usageError(errors.New("--request can't be a table: make the claim's file with sliceproof salt --receipt"))
		}
		if q.Request, err = readAtMost(*c.Request, receipt.MaxRequestSize); err != nil {
			return q, err
		}
	}
	if c.Inclusion != nil {
		q.LogKey = *c.LogKey
		if q.Inclusion, err = readAtMost(*c.Inclusion, logproof.MaxInclusionSize); err != nil {
			return q, err
		}
	}
	q.Receipt, err = readAtMost(c.File, receipt.MaxSize)
	return q, err
}

func (c *verifyCmd) salt(tenant, id string) ([]byte, error) {
	key, err := client.ReadSaltKey(c.SaltKey)
	if err != nil {
		return nil, err
	}
	return key.Salt(tenant, id), nil
}

func readRequestFile(path string) ([]byte, error) {
	file, err := readAtMost(path, receipt.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(csvinput.Text(bytes.NewReader(file)))
}

// readAtMost reads a file, unless it is longer than limit or has no end. An empty file gives bytes that are not nil.
func readAtMost(path string, limit int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	b, err := io.ReadAll(io.LimitReader(f, int64(limit)+1))
	if err == nil && len(b) > limit {
		return nil, fmt.Errorf("%s is rejected: it is longer than %d bytes", path, limit)
	}
	return b, err
}
