package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// auditFromOutside is audit --gateway.
func (c *auditCmd) auditFromOutside(ctx context.Context, options audit.Options) (*audit.Report, error) {
	if c.Folder != "" || c.Dir != "" || c.MasterKey != "" || c.Head != nil {
		return nil, usageError(errors.New("--gateway takes no folder, --dir, --master-key or --head; give your last audit's checkpoint as --checkpoint"))
	}
	key, err := logproof.ParseKey(c.LogKey)
	if err != nil {
		return nil, usageError(fmt.Errorf("--gateway needs --log-key: %w", err))
	}
	gateways, err := clusterFlags{Gateway: c.Gateway, CA: c.CA}.admin()
	if err != nil {
		return nil, err
	}
	defer gateways.Close()
	log := audit.Log{From: c.From.start, Until: c.To.end, PeriodOnly: c.PeriodOnly, Now: time.Now()}
	if err := c.readEvidence(&log); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	fetch := func(ctx context.Context, path string) ([]byte, error) {
		data, err := gateways.ReadLog(ctx, path)
		if errors.Is(err, &client.Error{Status: http.StatusUnauthorized}) || errors.Is(err, &client.Error{Status: http.StatusForbidden}) {
			stop(fmt.Errorf("SLICEPROOF_TOKEN: %w", err)) // which says nothing of the log
		} else if errors.Is(err, client.ErrUnreachable) {
			err = store.Unavailable(err)
		}
		return data, err
	}
	return audit.Outside{Fetch: fetch, Key: key, Witnesses: c.Witness}.Audit(ctx, log, options)
}
