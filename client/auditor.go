package client

// This file is the calls of an audit from outside, and the admin's about witnesses.

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/sliceproof/sliceproof/internal/api"
)

// A Witness cosigns the log's checkpoints.
type Witness = api.Witness

// ReadLog returns what a path below /v1/ has, such as "checkpoint", "tile/0/001" or "segments/7". It verifies nothing.
func (c *Client) ReadLog(ctx context.Context, path string) ([]byte, error) {
	const maxSegment = 257 << 20
	a, err := c.call(ctx, call{method: http.MethodGet, path: "/v1/" + path, owed: true, expected: ErrNotFound, few: true, longest: maxSegment})
	if err != nil {
		return nil, err
	}
	return a.body, nil
}

// AddWitness has the gateways send their checkpoints to a witness. It replaces any that has that URL.
func (c *Client) AddWitness(ctx context.Context, address, key string) (Witness, error) {
	body, _ := json.Marshal(Witness{URL: address, Key: key}) // which has only strings
	return c.changeWitness(ctx, call{method: http.MethodPut, path: "/v1/admin/witnesses", body: body})
}

// RemoveWitness undoes AddWitness.
func (c *Client) RemoveWitness(ctx context.Context, address string) (Witness, error) {
	return c.changeWitness(ctx, call{method: http.MethodDelete, path: "/v1/admin/witnesses?url=" + url.QueryEscape(address)})
}

func (c *Client) changeWitness(ctx context.Context, change call) (Witness, error) {
	change.extraTime = changeTime
	return makeChange(ctx, c, "account", "", change, func(w Witness) bool { return w.URL != "" })
}
