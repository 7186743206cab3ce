package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	commands = append(commands, &struct {
		Salt saltCmd `cmd:"" group:"tenants" help:"Show the salt that submit gave a request, so that its receipt can be tied to the claim."`
	}{})
}

type saltCmd struct {
	ID      string `arg:"" help:"The request's ID."`
	Tenant  string `required:"" help:"Your name."`
	Request string `placeholder:"R.json" help:"Print this request file with the ID and the salt added, for verify --request."`
	saltKeyFlag
}

func (c *saltCmd) Run(_ context.Context, con *console) error {
	path, err := c.saltKeyFile()
	if err != nil {
		return usageError(err)
	}
	key, err := client.ReadSaltKey(path)
	if err != nil {
		return err
	}
	salt := key.Salt(c.Tenant, c.ID)
	if c.Request == "" {
		con.result(map[string]string{"salt": hex.EncodeToString(salt)}, "%x", salt)
		return nil
	}
	file, err := readAtMost(c.Request, maxRequestFile)
	if err != nil {
		return err
	}
	request, err := receipt.ParseRequest(file)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Request, err)
	}
	if request.ID != "" && request.ID != c.ID {
		return fmt.Errorf("%s has the ID %s", c.Request, request.ID)
	}
	request.ID = c.ID
	if len(request.Salt) == 0 { // submit keeps a request's own salt too
		request.Salt = salt
	}
	if file, err = request.MarshalJSON(); err != nil {
		return err
	}
	con.result(request, "%s", file)
	return nil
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

// openSaltKey tells the user when it has made a key.
func openSaltKey(con *console, path string) (*client.SaltKey, error) {
	key, err := client.ReadSaltKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if key, err = client.OpenSaltKey(path); err == nil {
		con.note("made the salt key %s\nBack it up: without it, claims can't be sent again or tied to their receipts.", path)
	}
	return key, err
}
