package clients

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

// claims is how many inputs the requests draw from. Salts make each one unique.
const claims = 16

// A Model is the shape that all versions of a run have.
type Model struct {
	Layers   int  `default:"4" help:"The model's layers, each of which is a slice."`
	Width    int  `default:"48" help:"Of a layer."`
	Large    bool `help:"Use the model of 60M parameters in 64 slices instead."`
	Versions int  `default:"3" help:"Of the model. The first two are published at the start, and a rollout publishes another."`
}

// shape is the flags of `model generate`.
func (m Model) shape() []string {
	if m.Large {
		return []string{"--size=large"}
	}
	return []string{fmt.Sprint("--layers=", m.Layers), fmt.Sprint("--width=", m.Width)}
}

func (m Model) slices() string {
	if m.Large {
		return "--slices=64"
	}
	return fmt.Sprint("--slices=", m.Layers)
}

func (c *Clients) onnx(version int) string {
	return filepath.Join(c.Dir, "models", fmt.Sprintf("version-%d.onnx", version))
}

// Prepare generates the versions, and learns their commitments and their scores for
// all claims from proofs that are made with no cluster.
func (c *Clients) Prepare(ctx context.Context) error {
	requests := filepath.Join(c.Dir, "models", "claims.jsonl")
	if err := os.MkdirAll(filepath.Dir(requests), 0o777); err != nil {
		return err
	}
	for v := range c.model.Versions {
		generate := []string{"model", "generate", c.onnx(v), fmt.Sprint("--seed=", v), "--requests", requests, fmt.Sprint("--count=", claims)}
		if err := c.Run(ctx, nil, append(generate, c.model.shape()...)...); err != nil {
			return err
		}
	}
	lines, err := os.ReadFile(requests)
	if err != nil {
		return err
	}
	for line := range bytes.Lines(lines) {
		request, err := receipt.ParseRequest(line)
		if err != nil {
			return err
		}
		c.setup.Claims = append(c.setup.Claims, request.Inputs)
	}
	c.setup.Versions = make([]history.Version, c.model.Versions)
	for v := range c.setup.Versions {
		if err := c.score(ctx, c.onnx(v), requests, &c.setup.Versions[v]); err != nil {
			return err
		}
	}
	c.Edit(func(h *history.History) {
		h.Deadline, h.Claims, h.Versions = c.setup.Deadline, c.setup.Claims, slices.Clone(c.setup.Versions)
	})
	return nil
}

func (c *Clients) score(ctx context.Context, onnx, requests string, v *history.Version) error {
	out := onnx + ".receipts"
	if err := c.Run(ctx, &struct{ Commitment *receipt.Digest }{&v.Commitment}, "prove", onnx, c.model.slices(),
		"--tenant=checker", "--requests", requests, "--out", out); err != nil {
		return err
	}
	for i, inputs := range c.setup.Claims {
		file, err := os.ReadFile(filepath.Join(out, fmt.Sprintf("%d.receipt", i)))
		if err != nil {
			return err
		}
		result, err := c.verifier.Verify(file, receipt.Expect{Model: v.Commitment, Request: &receipt.Request{Inputs: inputs}})
		if err != nil {
			return err
		}
		v.Scores = append(v.Scores, result.Outputs)
	}
	return nil
}

// Launch publishes the first two versions, and activates one.
func (c *Clients) Launch(ctx context.Context) error {
	var group errgroup.Group
	for v := range min(2, c.model.Versions) {
		group.Go(func() error { return c.publish(ctx, v) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.Demand(ctx, history.Recovery, "a version is activated", func(ctx context.Context) error { return c.activate(ctx, 0) })
}

// RollOut publishes a version, a new one while there are any, and activates it.
func (c *Clients) RollOut(ctx context.Context) error {
	v := min(len(c.published()), c.model.Versions-1)
	if err := c.publish(ctx, v); err != nil {
		return err
	}
	return c.Demand(ctx, history.Recovery, "a version is activated", func(ctx context.Context) error { return c.activate(ctx, v) })
}

func (c *Clients) publish(ctx context.Context, v int) error {
	want := c.setup.Versions[v].Commitment
	return c.Demand(ctx, history.Recovery, "a version is published", func(ctx context.Context) error {
		var result struct{ Commitment receipt.Digest }
		if err := c.Run(ctx, &result, "model", "publish", c.onnx(v), "--name", history.ModelName, c.model.slices(), "--dir", c.Dir); err != nil {
			return err
		} else if result.Commitment != want {
			return fmt.Errorf("%v was published as %v", want, result.Commitment)
		}
		url := fmt.Sprintf("%s/v1/models/%v/card", c.layout.Gateways[rand.IntN(len(c.layout.Gateways))], want)
		var card bytes.Buffer
		if status, _ := c.send(ctx, callTime, http.MethodGet, url, c.layout.AdminToken, nil, &card); status != http.StatusOK {
			return fmt.Errorf("its card answered %d", status)
		}
		c.Edit(func(h *history.History) { h.Versions[v].Card = card.Bytes() })
		return nil
	})
}

func (c *Clients) published() (versions []int) {
	c.Edit(func(h *history.History) {
		for i, v := range h.Versions {
			if v.Card != nil {
				versions = append(versions, i)
			}
		}
	})
	return versions
}

func (c *Clients) activate(ctx context.Context, v int) error {
	s := history.Switch{Span: history.Span{From: c.Now()}, Version: c.setup.Versions[v].Commitment}
	err := c.Run(ctx, nil, "model", "activate", history.ModelName, s.Version.String(), "--dir", c.Dir)
	s.To, s.Exit = c.Now(), exitCode(err)
	c.Edit(func(h *history.History) { h.Switches = append(h.Switches, s) })
	return err
}

// keepSwitching activates the published versions in turn, until ctx ends.
func (c *Clients) keepSwitching(ctx context.Context, every time.Duration, rng *rand.Rand) {
	for turn := 1; every > 0 && Sleep(ctx, time.Duration((0.5+rng.Float64())*float64(every))); turn++ {
		versions := c.published()
		c.activate(context.WithoutCancel(ctx), versions[turn%len(versions)]) // the history has how it ended
	}
}
