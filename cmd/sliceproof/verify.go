package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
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
	Inputs          bool            `hidden:"" help:"Print the inputs that the receipt's model takes, as model inputs does, for the Python package."`
	SaltKey         string          `placeholder:"FILE" help:"If --request has no salt: the key from which submit, prove or the gateways gave it one."`
}

func (c *verifyCmd) Run(_ context.Context, con *console) error {
	debug.SetGCPercent(800) // one receipt then needs no collection, which would take a third of the time
	expect, err := c.expect()
	if err != nil {
		return err
	}
	file, err := readAtMost(c.File, receipt.MaxSize)
	if err != nil {
		return err
	}
	result, err := c.verify(file, expect)
	if err != nil {
		return err
	}
	if c.Inputs {
		r, err := receipt.ParseUnverified(file)
		if err == nil {
			con.result(map[string]any{"inputs": describeInputs(r.Card.Inputs)}, "%s", strings.Join(inputLines(r.Card.Inputs), "\n"))
		}
		return err
	}
	logged, err := c.checkInclusion(file, expect.Request)
	if err != nil {
		return err
	}
	var outputs strings.Builder
	for _, t := range result.Outputs {
		fmt.Fprintf(&outputs, "\n  output  %q =", t.Name)
		for _, s := range t.Text {
			fmt.Fprintf(&outputs, " %q", s)
		}
		for _, v := range t.Data {
			if t.Datatype == "FP32" {
				fmt.Fprintf(&outputs, " %v", float32(v))
			} else {
				fmt.Fprintf(&outputs, " %s", strconv.FormatFloat(v, 'f', -1, 64))
			}
		}
	}
	if logged != nil {
		fmt.Fprintf(&outputs, "\n  logged  at %s, as entry %d of %s", logged.Time.Format(time.RFC3339), logged.Segment, logged.Checkpoint.Origin)
	}
	if logged != nil && logged.RetiredKey {
		con.note("note: only a retired key signed the inclusion file. If that key may have been stolen since, fetch the file again")
	}
	object := struct {
		*receipt.Result
		Logged *logproof.Logged `json:"logged,omitempty"`
	}{result, logged}
	// The tenant is shown in ASCII, so that a letter of another alphabet can't pass for one of ours.
	con.result(object, "verified, with %d bits of soundness (in the weakest round of one proof, grinding included, if the hash is ideal)\n"+
		"  model   %v\n  tenant  %+q\n  id      %q\n  input   %v%s",
		result.SecurityBits, result.Model, result.Tenant, result.ID, result.InputCommitment, &outputs)
	con.noteSaturated([]string{result.ID}, map[string]receipt.Saturations{result.ID: result.Saturated})
	return nil
}

// verify also tries a request that has no salt with the one from --salt-key.
func (c *verifyCmd) verify(file []byte, expect receipt.Expect) (*receipt.Result, error) {
	result, rejection := receipt.Verify(file, expect)
	if errors.Is(rejection, receipt.ErrMismatch) && c.SaltKey != "" && expect.Request != nil && len(expect.Request.Salt) == 0 {
		key, err := client.ReadSaltKey(c.SaltKey)
		if err != nil {
			return nil, err
		}
		if r, err := receipt.ParseUnverified(file); err == nil {
			expect.Request.Salt = key.Salt(r.Entry.Tenant, r.Entry.ID)
			result, rejection = receipt.Verify(file, expect)
		}
	}
	if rejection != nil {
		return nil, fmt.Errorf("%s is rejected: %w", c.File, rejection)
	}
	return result, nil
}

// checkInclusion returns nil if there is no inclusion file to check.
func (c *verifyCmd) checkInclusion(file []byte, request *receipt.Request) (*logproof.Logged, error) {
	if c.Inclusion == nil {
		return nil, nil
	}
	key, err := logproof.ParseKey(*c.LogKey)
	if err != nil {
		return nil, usageError(err)
	}
	inclusion, err := readAtMost(*c.Inclusion, logproof.MaxInclusionSize)
	if err != nil {
		return nil, err
	}
	var fingerprint *receipt.Digest
	if request != nil {
		fingerprint = new(request.Fingerprint())
	}
	logged, err := key.VerifyReceipt(inclusion, file, fingerprint)
	if err != nil {
		return nil, fmt.Errorf("%s is rejected: %w", c.File, err)
	}
	return logged, nil
}

func (c *verifyCmd) expect() (receipt.Expect, error) {
	e := receipt.Expect{Model: c.Model, InputCommitment: c.InputCommitment}
	for _, flag := range []*string{c.Tenant, c.ID, c.Request} {
		if flag != nil && *flag == "" {
			return e, usageError(errors.New("--tenant, --id and --request can't be empty"))
		}
	}
	if c.Tenant != nil {
		e.Tenant = *c.Tenant
	}
	if c.ID != nil {
		e.ID = *c.ID
	}
	if c.Request != nil {
		if csvinput.Named(*c.Request) {
			return e, usageError(errors.New("--request can't be a table: make the claim's file with sliceproof salt --receipt"))
		}
		file, err := readRequestFile(*c.Request)
		if err != nil {
			return e, err
		}
		if e.Request, err = receipt.ParseScoredRequest(file); err != nil {
			return e, fmt.Errorf("%s: %w", *c.Request, err)
		}
		e.ID = cmp.Or(e.ID, lineID(file, e.Request.ID))
	}
	return e, nil
}

func readRequestFile(path string) ([]byte, error) {
	file, err := readAtMost(path, receipt.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(csvinput.Text(bytes.NewReader(file)))
}

// readAtMost reads a file, unless it is longer than limit or has no end.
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
