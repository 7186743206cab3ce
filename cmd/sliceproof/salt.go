package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/internal/tool/jsonl"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Salt saltCmd `cmd:"" group:"tenants" help:"Show the salt that submit, prove or a gateway gave a request, so that its receipt can be tied to the claim."`
	}{})
}

type saltCmd struct {
	ID      string `arg:"" help:"The request's ID."`
	Tenant  string `required:"" help:"Your name."`
	Request string `placeholder:"R.json" help:"Print this request file with the ID and the salt added, for verify --request."`
	Receipt string `placeholder:"FILE" help:"The request's receipt. --request may then be all that was submitted, a table too, and the claim is found in it. A row that prove has numbered needs it."`
	saltKeyFlag
}

func (c *saltCmd) Run(_ context.Context, con *console) error {
	path, err := c.saltKeyFile()
	if err != nil {
		return usageError(err)
	}
	var salt []byte
	key, noKey := client.ReadSaltKey(path)
	if noKey == nil {
		salt = key.Salt(c.Tenant, c.ID)
	} else if c.Request == "" || c.Receipt == "" { // a receipt may show that the claim has no salt from the key
		return noKey
	}
	if c.Request == "" {
		con.result(map[string]string{"salt": hex.EncodeToString(salt)}, "%x", salt)
		return nil
	}
	var request *receipt.Request
	if c.Receipt != "" {
		request, err = c.findRequest(key)
	} else {
		request, err = c.readRequest(salt)
	}
	if err != nil && noKey != nil {
		return fmt.Errorf("%w (%w)", err, noKey)
	} else if err != nil {
		return err
	}
	if request.ID != "" && request.ID != c.ownID() {
		return fmt.Errorf("%s has the ID %s", c.Request, request.ID)
	}
	request.ID = c.ownID()
	file, err := request.MarshalJSON()
	if err != nil {
		return err
	}
	if job, _, isLine := strings.Cut(c.ID, "/"); isLine {
		file = fmt.Appendf(bytes.TrimSuffix(file, []byte("}")), `,"line_of_job":%q}`, job)
	}
	con.result(json.RawMessage(file), "%s", file)
	return nil
}

// ownID is the ID as a request file has it, without the name of any job.
func (c *saltCmd) ownID() string { return path.Base(c.ID) }

// readRequest reads a file of one request.
func (c *saltCmd) readRequest(salt []byte) (*receipt.Request, error) {
	if csvinput.Named(c.Request) {
		return nil, usageError(errors.New("a .csv file needs --receipt, whose card says how its columns are read"))
	}
	file, err := readRequestFile(c.Request)
	if err != nil {
		return nil, err
	}
	return c.parseSalted(file, salt)
}

// findRequest searches a file of many requests for the one that has the receipt's input commitment. The key may be nil.
func (c *saltCmd) findRequest(key *client.SaltKey) (*receipt.Request, error) {
	encoded, err := readAtMost(c.Receipt, receipt.MaxSize)
	if err != nil {
		return nil, err
	}
	r, err := receipt.ParseUnverified(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Receipt, err)
	}
	if path.Base(r.Entry.ID) == c.ID { // a job's line, by its own ID, as extract takes it
		c.ID = r.Entry.ID
	}
	file, err := os.Open(c.Request)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var claim *receipt.Request
	found := errors.New("it has been found")
	try := func(_ int, request *receipt.Request) error {
		forms := []receipt.Request{*request} // as it is, which is how --no-salt sends it
		if len(request.Salt) == 0 && key != nil {
			for _, name := range request.SaltNames(c.ID) {
				request.ID, request.Salt = "", key.Salt(c.Tenant, name) // the salt ties it to the ID, however that was read
				forms = append(forms, *request)
			}
		}
		for _, form := range forms {
			if cmp.Or(form.ID, c.ownID()) != c.ownID() {
				continue
			}
			quantized, err := r.Card.Quantize(&form) // this may fail for a claim to another model
			if err == nil && quantized.Commitment() == r.Entry.InputCommitment {
				claim = &form
				return found
			}
		}
		return nil
	}
	if csvinput.Named(c.Request) {
		// The input commitment shows whether the columns were in order.
		err = csvinput.Read(file, r.Card, csvinput.Options{InOrder: true, Search: true}, try)
	} else {
		err = jsonl.Read(csvinput.Text(file), receipt.ParseScoredRequest, try)
	}
	switch err {
	case found:
		return claim, nil
	case nil:
		return nil, fmt.Errorf("no claim of %s is the one that %s is for, under this ID, tenant and salt key", c.Request, c.Receipt)
	}
	return nil, fmt.Errorf("%s: %w", c.Request, err)
}

func (c *saltCmd) parseSalted(file, salt []byte) (*receipt.Request, error) {
	request, err := receipt.ParseScoredRequest(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Request, err)
	}
	return withSalt(request, salt), nil
}

// withSalt adds the salt unless the request has its own, as submit does.
func withSalt(request *receipt.Request, salt []byte) *receipt.Request {
	if len(request.Salt) == 0 {
		request.Salt = salt
	}
	return request
}

type noSaltFlag struct {
	// NoSalt leaves no key to back up; any gain in speed was not measured. It is off because a receipt then confirms a guess of its
	// claim. Turn it on for claims that are public. See journal/clients.md, "Salts".
	NoSalt bool `help:"Add no salt to the requests that have none. A receipt then confirms a guess of its claim."`
}

type saltKeyFlag struct {
	SaltKey string `placeholder:"FILE" help:"The secret from which salts are derived. The default is $$SLICEPROOF_SALT_KEY, or sliceproof/salt.key in your configuration folder."`
}

func (f saltKeyFlag) saltKeyFile() (string, error) {
	if f.SaltKey != "" {
		return f.SaltKey, nil
	}
	return client.DefaultSaltKeyFile()
}
