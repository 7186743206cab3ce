package client

// This file has the witnesses date inclusion files that the caller has kept. It reads only the log's hashes. So it serves an auditor's
// token as well as a tenant's, and results that have since expired.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// ErrNoWitness means that the network has no witness, or that none has cosigned just now.
var ErrNoWitness = errors.New("no witness has cosigned the log; the operator's status lists the witnesses, and how they answer")

// ErrWitnessDown is ErrNoWitness from a network that has witnesses.
var ErrWitnessDown = fmt.Errorf("%w", ErrNoWitness)

// witnessTime covers a gateway's pause between two rounds of the witnesses, and their answers.
const witnessTime = 10 * time.Second

// WitnessedCheckpoint returns a checkpoint that covers every outcome so far, with the witnesses' cosignatures. It checks none
// of those: logproof.WitnessKey does. With Config.LogKey it checks the log's own signature.
func (c *Client) WitnessedCheckpoint(ctx context.Context) ([]byte, error) {
	var cosigned bool
	check := func(a *answer) (err error) {
		if _, cosigned, err = logproof.ReadCheckpoint(a.body); err == nil && c.log != nil {
			_, err = c.log.key.OpenCheckpoint(a.body)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnverified, err)
		}
		return nil
	}
	a, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/checkpoint?witnessed=true", few: true, extraTime: witnessTime, check: check})
	if err != nil {
		return nil, err
	} else if !cosigned && a.header.Get(api.HeaderWitnesses) != "" {
		return nil, ErrWitnessDown
	} else if !cosigned {
		return nil, ErrNoWitness
	}
	return a.body, nil
}

// LacksWitnesses reports whether the network says that it has no witness. Unlike WitnessedCheckpoint it has none asked, so a caller
// can find out while it waits for its results.
func (c *Client) LacksWitnesses(ctx context.Context) bool {
	a, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/checkpoint", few: true})
	return err == nil && a.header.Get(api.HeaderWitnesses) == "0"
}

// Date returns an inclusion file under a cosigned checkpoint, such as WitnessedCheckpoint's or one that was kept years ago.
// It returns logproof.ErrNotIncluded if that checkpoint does not cover the file's outcome.
func (c *Client) Date(ctx context.Context, inclusion, checkpoint []byte) ([]byte, error) {
	in, err := logproof.ParseInclusion(inclusion)
	if err != nil {
		return nil, err
	}
	tree, _, err := logproof.ReadCheckpoint(checkpoint)
	if err != nil {
		return nil, err
	} else if tree.Size <= in.Index {
		return nil, fmt.Errorf("%w: the checkpoint has %d entries, and the outcome is in entry %d", logproof.ErrNotIncluded, tree.Size, in.Index+1)
	}
	a, err := c.call(ctx, call{method: http.MethodGet, path: fmt.Sprintf("/v1/consistency?from=%d&to=%d", in.Index+1, tree.Size), owed: true, few: true})
	if err != nil {
		return nil, err
	}
	if in, err = in.Under(checkpoint, a.body); err != nil {
		return nil, err
	}
	return in.Bytes(), nil
}
