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
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

// claims is how many inputs the requests draw from. Salts make each one unique.
const claims = 16

// A Model is the shape that all versions of a run have.
type Model struct {
	Layers int `default:"4" help:"The model's layers, each of which is a slice."`
	Width  int `default:"48" help:"Of a layer."`
	// Large checks the promises at the size for which they were made. What it finds beyond the small models was not measured. It is
	// off because of its cost: in the last long check a prover held up to 7,608 MiB. Turn it on for a long check, on machines with
	// that memory. See journal/wider-checker.md, "The last long check".
	Large    bool `help:"Make the first model that of 60M parameters in 64 slices. Its second version has no coarser cut."`
	Versions int  `default:"3" help:"Of the model. The first two are published at the start, and a rollout publishes another."`
	Models   int  `default:"1" help:"With more than one, the tenants are dealt among them. The further ones have one version each, and from one to three times the width."`
	Slices   int  `help:"Cut the model into exactly so many slices, and no coarser."`
	// Prepared gives models that a generated one can't stand for: no false boundary breaks a generated model's ranges, and its rows
	// are too cheap for a burst to fill the queue. That gain has no figure. It is off because it needs Python with python/src on its
	// path. Turn it on for false-boundaries and burst-past-deaf-scheduler, and for notes of varying length. See journal/strict-checker.md.
	Prepared string `enum:",normalized,convolutional,notes" default:"" help:"In place of a generated model, have sliceproof.prepare make one that is normalized or convolutional, or a transformer of notes."`
}

// shape is the flags of `model generate`.
func (m Model) shape(version int) []string {
	if m.isLarge(version) {
		return []string{"--size=large"}
	}
	width := m.Width
	if version >= m.Versions {
		width *= 1 + version%3
	}
	flags := []string{fmt.Sprint("--layers=", m.Layers), fmt.Sprint("--width=", width)}
	if m.Large { // all models take the same claims
		flags = append(flags, "--size=large")
	}
	return flags
}

func (m Model) isLarge(version int) bool { return m.Large && version < m.Versions }

// cut is the flags of `prove` and `model publish`.
func (m Model) cut(version int) []string {
	switch {
	case m.Slices > 0:
		return []string{fmt.Sprint("--slices=", m.Slices), "--exact"}
	case m.isLarge(version) && version == 1:
		return []string{"--slices=64", "--exact"}
	case m.isLarge(version):
		return []string{"--slices=64"}
	case version%2 == 0: // a small model would otherwise run in one slice, with no boundary
		return []string{"--slices=2", "--exact"}
	}
	return []string{fmt.Sprint("--slices=", m.Layers)}
}

// modelName names the models from 0.
func modelName(i int) string {
	if i == 0 {
		return history.ModelName
	}
	return fmt.Sprintf("model-%02d", i)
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
	c.setup.Versions = make([]history.Version, c.model.Versions+c.model.Models-1)
	for v := range c.setup.Versions {
		c.setup.Versions[v].Name = modelName(max(0, v+1-c.model.Versions))
		if err := c.generate(ctx, v, requests); err != nil {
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
	var group errgroup.Group
	group.SetLimit(3)
	for v := range c.setup.Versions {
		group.Go(func() error { return c.score(ctx, v, requests) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.Edit(func(h *history.History) {
		h.Deadline, h.Claims, h.Versions = c.setup.Deadline, c.setup.Claims, slices.Clone(c.setup.Versions)
	})
	return nil
}

func (c *Clients) score(ctx context.Context, version int, requests string) error {
	onnx, v := c.onnx(version), &c.setup.Versions[version]
	out := onnx + ".receipts"
	prove := append([]string{"prove", onnx, "--tenant=checker", "--no-salt", "--requests", requests, "--out", out}, c.model.cut(version)...)
	if err := c.Run(ctx, &struct{ Commitment *receipt.Digest }{&v.Commitment}, prove...); err != nil {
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

// Launch adds tenants, publishes the first two versions of the first model, and activates one of each model.
func (c *Clients) Launch(ctx context.Context) error {
	if err := c.addTenants(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(2)
	for v := range c.setup.Versions {
		switch {
		case v == 0 || v >= c.model.Versions:
			group.Go(func() error { return c.rollOut(ctx, v) })
		case v == 1:
			group.Go(func() error { return c.publish(ctx, v) })
		}
	}
	return group.Wait()
}

// RollOut publishes a version, a new one while there are any, and activates it.
func (c *Clients) RollOut(ctx context.Context) error {
	return c.rollOut(ctx, min(len(c.published()), c.model.Versions-1))
}

func (c *Clients) rollOut(ctx context.Context, v int) error {
	if err := c.publish(ctx, v); err != nil {
		return err
	}
	return c.DemandSwitch(ctx, v)
}

// DemandSwitch activates a published version, again and again until that is acknowledged.
func (c *Clients) DemandSwitch(ctx context.Context, v int) error {
	return c.Demand(ctx, history.Recovery, "a version is activated", func(ctx context.Context) error { return c.activate(ctx, v) })
}

func (c *Clients) publish(ctx context.Context, v int) error {
	want := c.setup.Versions[v].Commitment
	return c.Demand(ctx, history.Recovery, "a version is published", func(ctx context.Context) error {
		var result struct{ Commitment receipt.Digest }
		publish := []string{"model", "publish", c.onnx(v), "--name", c.setup.Versions[v].Name, "--dir", c.Dir}
		if err := c.Run(ctx, &result, append(publish, c.model.cut(v)...)...); err != nil {
			return err
		} else if result.Commitment != want {
			return fmt.Errorf("%v was published as %v", want, result.Commitment)
		}
		url := fmt.Sprintf("%s/v1/models/%v/card", c.layout.Gateways[rand.IntN(len(c.layout.Gateways))], want)
		var card bytes.Buffer
		if status, _ := c.send(ctx, callTime, http.MethodGet, url, c.adminToken(), nil, &card); status != http.StatusOK {
			return fmt.Errorf("its card answered %d", status)
		}
		c.Edit(func(h *history.History) { h.Versions[v].Card = card.Bytes() })
		return nil
	})
}

// published lists those of the first model.
func (c *Clients) published() (versions []int) {
	c.Edit(func(h *history.History) {
		for i, v := range h.Versions[:c.model.Versions] {
			if v.Card != nil {
				versions = append(versions, i)
			}
		}
	})
	return versions
}

func (c *Clients) activate(ctx context.Context, v int) error { return c.activateFrom(ctx, c.Dir, v) }

// activateFrom calls the gateways that a folder's cluster.json lists.
func (c *Clients) activateFrom(ctx context.Context, dir string, v int, tenants ...string) error {
	c.changing.RLock()
	defer c.changing.RUnlock()
	c.switching.RLock()
	defer c.switching.RUnlock()
	s := history.Switch{Span: history.Span{From: c.Now()}, Model: c.setup.Versions[v].Name, Version: c.setup.Versions[v].Commitment, Tenants: tenants}
	activate := []string{"model", "activate", s.Model, s.Version.String(), "--dir", dir}
	if len(tenants) > 0 {
		activate = append(activate, "--tenants", strings.Join(tenants, ","))
	}
	err := c.Run(ctx, nil, activate...)
	s.To, s.Exit = c.Now(), exitCode(err)
	c.Edit(func(h *history.History) { h.Switches = append(h.Switches, s) })
	return err
}

// keepSwitching activates the published versions in turn, until ctx ends. Between two of those come so many canaries.
func (c *Clients) keepSwitching(ctx context.Context, every time.Duration, canaries int, rng *rand.Rand) {
	for n := 1; every > 0 && Sleep(ctx, time.Duration((0.5+rng.Float64())*float64(every))); n++ {
		turn := n / (canaries + 1)
		if n%(canaries+1) == 0 {
			c.Switch(context.WithoutCancel(ctx), turn)
			continue
		}
		versions, draw := c.published(), story{c, rng}
		c.activateFrom(context.WithoutCancel(ctx), c.Dir, versions[(turn+1)%len(versions)], draw.tenant(), draw.tenant())
	}
}

// Switch activates one of the published versions. The history has how that ended.
func (c *Clients) Switch(ctx context.Context, turn int) {
	versions := c.published()
	c.activate(ctx, versions[turn%len(versions)])
}

// Unpublished is how many versions are left to roll out.
func (c *Clients) Unpublished() int { return c.model.Versions - len(c.published()) }
