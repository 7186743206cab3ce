package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/receipt"
)

func init() {
	modelCommands = append(modelCommands, &struct {
		Publish publishCmd `cmd:"" logged:"" help:"Store a version in a cluster, and prove a trial batch of it there."`
	}{})
}

type publishCmd struct {
	modelFile
	Name    string    `required:"" help:"The name that requests will use."`
	Tenants *nameList `xor:"tenants" placeholder:"A,B" help:"Keep the name and all its cards to these tenants. Without this flag it stays as it is."`
	// AllTenants gains nothing that has a figure. It is off so that a new version never opens a private name by mistake. Turn it
	// on to open one. See journal/tokens.md.
	AllTenants bool `xor:"tenants" help:"Open a private name to all tenants."`
	clusterFlags
	// Activate saves a second command, and nothing that was measured. It is off because tenants must pin a version's commitment before
	// it is made active. Turn it on for a name's first version, or once they have. It has no journal entry.
	Activate bool `help:"Also make it the active version."`
	// Corrected is off so that publishing a file again never changes the commitment that tenants have pinned. Turn it on to replace a
	// version that release 0.2.0 misread. See journal/bugs/fixed/ZM1-a-version-of-the-last-release-cannot-be-published-again.md.
	Corrected bool `help:"Make a new version of a file that release 0.2.0 read otherwise. Without this flag, the name keeps the version that it has."`

	warning string // of a version that release 0.2.0 made
}

func (c *publishCmd) Validate() error {
	if c.Name != "" && receipt.CheckID(c.Name) != nil {
		return errors.New("--name must be " + receipt.IDRule)
	}
	if c.Tenants != nil && len(*c.Tenants) == 0 {
		return errors.New("--tenants must name at least one")
	}
	return nil
}

func (c *publishCmd) Run(ctx context.Context, con *console) error {
	admin, err := c.admin()
	if err != nil {
		return err
	}
	file, err := c.open()
	if err != nil {
		return err
	}
	defer file.Close()
	manifests, err := c.versions(ctx, con, admin, file.File)
	if err != nil {
		return err
	}
	arena.Trim(0)
	debug.FreeOSMemory() // The model is no longer needed, and collecting it frees its disk too.
	if c.warning != "" {
		con.note("warning: %s", c.warning)
	}
	if err := takesCodes(file.File); err != nil {
		con.note("warning: %s: %v. Otherwise tell its tenants to send the codes of training", c.File, err)
	}
	if err := onnx.CheckPreparer(file.File); err != nil {
		con.note("warning: %s: %v", c.File, err)
	}
	noteExactForm(con, c.File, file.File)
	con.note("uploading, and proving a trial batch")
	var options []client.PublishOption
	if c.Tenants != nil {
		options = append(options, client.PrivateTo(*c.Tenants...))
	} else if c.AllTenants {
		options = append(options, client.OpenToAll())
	}
	for _, manifest := range manifests {
		if err := upload(ctx, admin, c.Name, file.File, manifest, options...); err != nil {
			return clientError(err)
		}
	}
	if c.Tenants != nil {
		keepRestrictions(ctx, con, admin)
	}
	card := manifests[0].Card()
	commitment, state := card.Commitment(), "published"
	if c.Activate {
		if err := admin.Activate(ctx, c.Name, commitment); err != nil {
			return clientError(err)
		}
		state = "published and active"
	}
	con.result(struct {
		cardSummary
		Name    string `json:"name"`
		Active  bool   `json:"active"`
		Warning string `json:"warning,omitempty"`
	}{summarize(card), c.Name, c.Activate, c.warning}, "%s %v is %s", c.Name, commitment, state)
	return nil
}

func upload(ctx context.Context, admin *client.Client, name string, onnx *io.SectionReader, manifest *proof.Manifest, options ...client.PublishOption) error {
	published, err := admin.PublishFrom(ctx, name, manifest.Bytes(), onnx, options...)
	if want := manifest.Card().Commitment(); err == nil && published != want {
		return fmt.Errorf("the cluster published %v in place of %v", published, want)
	}
	return err
}
