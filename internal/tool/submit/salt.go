package submit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/receipt"
)

// chooseSaltKey ties the folder to one salt key for each tenant, before anything is sent. An ID that is spent under a
// second key, such as that of a container in which the first was not mounted, is lost together with that key.
//
// The folder has an empty file whose name is derived from the key, and shows nothing of it.
func (r *run) chooseSaltKey(ctx context.Context, in *input) (err error) {
	if in == nil || !in.needsKey {
		return nil
	}
	if r.Config.SaltKey == nil && r.ReadSaltKey != nil {
		if r.Config.SaltKey, err = r.ReadSaltKey(); err != nil {
			return err
		}
	}
	prefix := r.markPrefix()
	files, err := os.ReadDir(r.Out)
	if err != nil {
		return err
	}
	trusted := false
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), prefix) {
			continue
		}
		if r.Config.SaltKey == nil || file.Name() != r.mark() {
			return fmt.Errorf("%s was begun with a salt key that this run does not have, so nothing was sent: "+
				"give that key, or use another folder for other claims", r.Out)
		}
		trusted = true
	}
	// The folder may have been lost, or never kept, so the network is asked too. It can't prove its answers.
	unproved := r.Config
	unproved.LogKey, unproved.Unsalted = "", true
	c, err := client.New(unproved)
	if err != nil {
		return err
	}
	defer c.Close()
	if r.Config.SaltKey == nil {
		if err := cmp.Or(checkUnsent(ctx, c, in.salted), r.checkJobUnsent(ctx, c)); err != nil {
			return err
		}
		if r.Config.SaltKey, err = r.NewSaltKey(); err != nil {
			return err
		}
		trusted = true
	}
	if r.Name != "" { // its first job shows whether the key is right, and spends nothing if it isn't
		return nil
	}
	in.useKey(r.Config.SaltKey)
	if !trusted && in.count > 1 { // a conflict of the only request leaves no other ID to spend
		if err := checkKey(ctx, c, in); err != nil {
			return err
		}
	}
	return r.markSaltKey(in)
}

func (r *run) markPrefix() string {
	tenant := sha256.Sum256([]byte(r.Config.Tenant))
	return fmt.Sprintf("salted-%x-", tenant[:8])
}

func (r *run) mark() string {
	return r.markPrefix() + r.Config.SaltKey.ID("the mark of a folder", r.Config.Tenant)
}

func (r *run) markSaltKey(in *input) error {
	if !in.needsKey {
		return nil
	}
	return durable.WriteFile(filepath.Join(r.Out, r.mark()))
}

func (r *run) checkJobUnsent(ctx context.Context, c *client.Client) error {
	if r.Name == "" {
		return nil
	}
	switch _, err := c.JobStatus(ctx, jobID(r.Name, 0)); {
	case err == nil:
		return fmt.Errorf("there is no salt key, and the job %s has been sent before, so nothing was sent: give the key that it was sent with, or another name", r.Name)
	case !errors.Is(err, client.ErrNotFound):
		return err
	}
	return nil
}

// checkUnsent is for a job that is about to make a key, which may not outlive the run.
func checkUnsent(ctx context.Context, c *client.Client, ids []string) error {
	known, err := c.KnownAmong(ctx, ids)
	if len(known) > 0 {
		return fmt.Errorf("there is no salt key, and the request %s has been sent before, so nothing was sent: "+keyAdvice, known[0])
	}
	return err
}

const keyAdvice = "give the key that it was sent with, or leave out the claims that have been sent"

// checkKey is for a job that has a key. The requests that the network knows are sent again, which spends nothing,
// until one is the same as before. If some are known and none is the same, the key is in doubt.
func checkKey(ctx context.Context, c *client.Client, in *input) error {
	known, err := c.KnownAmong(ctx, in.salted)
	if len(known) == 0 {
		return err
	}
	slices.Sort(known)
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(submitters)
	same := errors.New("the key is the same")
	var conflict atomic.Pointer[string]
	unread := in.each(ctx, func(_ int, request *receipt.Request) error {
		if _, found := slices.BinarySearch(known, request.ID); !found {
			return nil
		}
		group.Go(func() error {
			switch _, err := c.Submit(asking, request); {
			case err == nil || errors.Is(err, client.ErrOtherVersion) && errors.Is(err, client.ErrUnverified): // it is recorded
				return same
			case errors.Is(err, client.ErrConflict):
				conflict.CompareAndSwap(nil, &request.ID)
			case ending(err) == "":
				return err
			}
			return nil
		})
		return asking.Err()
	})
	switch err := cmp.Or(group.Wait(), unread); {
	case err == same:
		return nil
	case err != nil || conflict.Load() == nil:
		return err
	}
	return fmt.Errorf("the request %s has been sent before for another model, or with another salt key or other values, so nothing was sent. "+
		"An ID has one outcome, so another model needs other IDs, or a job of another name. For the same model, "+keyAdvice, *conflict.Load())
}
