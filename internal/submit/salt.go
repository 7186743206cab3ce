package submit

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/durable"
)

// chooseSaltKey ties the folder to one salt key for each tenant, before anything is sent. An ID that is spent under a
// second key, such as that of a container in which the first was not mounted, is lost together with that key.
//
// The folder has an empty file whose name is derived from the key, and shows nothing of it.
func (r *run) chooseSaltKey(ctx context.Context, in *input) (err error) {
	if !in.needsKey {
		return nil
	}
	tenant := sha256.Sum256([]byte(r.Config.Tenant))
	prefix := fmt.Sprintf("salted-%x-", tenant[:8])
	mark := func() string { return prefix + r.Config.SaltKey.ID("the mark of a folder", r.Config.Tenant) }
	files, err := os.ReadDir(r.Out)
	if err != nil {
		return err
	}
	for _, file := range files {
		if strings.HasPrefix(file.Name(), prefix) && (r.Config.SaltKey == nil || file.Name() != mark()) {
			return fmt.Errorf("%s was begun with a salt key that this run does not have, so nothing was sent: "+
				"give that key, or use another folder for other claims", r.Out)
		}
	}
	if r.Config.SaltKey == nil {
		if err := r.checkUnsent(ctx, in.firstSalted); err != nil {
			return err
		}
		if r.Config.SaltKey, err = r.NewSaltKey(); err != nil {
			return err
		}
	}
	in.useKey(r.Config.SaltKey)
	return durable.WriteFile(filepath.Join(r.Out, mark()))
}

// checkUnsent is for a job that is about to make a key. The folder may have been lost with the first key, or never kept.
// If an earlier run has sent any of the input, it began with these IDs.
func (r *run) checkUnsent(ctx context.Context, ids []string) error {
	c, err := client.New(r.Config)
	if err != nil {
		return err
	}
	defer c.Close()
	group, ctx := errgroup.WithContext(ctx)
	for _, id := range ids {
		group.Go(func() error {
			known, err := c.Known(ctx, id)
			if known {
				return fmt.Errorf("there is no salt key, and the request %s has been sent before, so nothing was sent: "+
					"give the key that it was sent with, or leave out the claims that have been sent", id)
			}
			return err
		})
	}
	return group.Wait()
}
