package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/receipt"
)

// A program is another build of sliceproof, whose nodes a benchmark runs. That build lays out its own cluster and compiles
// its own models, since those formats differ between releases. Only its documented commands are used.
type program struct {
	path string
	dir  string // of the cluster
}

// run decodes a command's output into result, unless that is nil.
func (p *program) run(ctx context.Context, result any, args ...string) error {
	out, err := exec.CommandContext(ctx, p.path, append(args, "--json")...).Output()
	if err != nil {
		return fmt.Errorf("%s %s: %w: %s", p.path, strings.Join(args[:2], " "), err, strings.TrimSpace(string(out)))
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(out, result)
}

// init lays out the parts of a plan that a benchmark sets.
func (p *program) init(ctx context.Context, plan deploy.Plan) error {
	args := []string{"init", "--dir=" + p.dir}
	for flag, value := range map[string]any{
		"stores": plan.Stores, "gateways": plan.Gateways, "schedulers": plan.Schedulers, "sealers": plan.Sealers, "provers": plan.Provers,
		"tenants": plan.Tenants, "base-port": plan.BasePort, "deadline": plan.Deadline, "target-latency": plan.TargetLatency,
	} {
		args = append(args, fmt.Sprintf("--%s=%v", flag, value))
	}
	for flag, list := range map[string][]string{"zones": plan.Zones, "store-hosts": plan.StoreHosts, "gateway-hosts": plan.GatewayHosts, "prover-hosts": plan.ProverHosts} {
		if len(list) > 0 {
			args = append(args, fmt.Sprintf("--%s=%s", flag, strings.Join(list, ",")))
		}
	}
	return p.run(ctx, nil, args...)
}

// commit compiles a model. The program keeps the result, and so need not compile again to publish.
func (p *program) commit(ctx context.Context, cut modelFile, onnx []byte) (receipt.Digest, error) {
	var card cardSummary
	err := p.runOnModel(ctx, &card, "commit", cut, onnx)
	return card.Commitment, err
}

func (p *program) publish(ctx context.Context, cut modelFile, name string, onnx []byte) error {
	return p.runOnModel(ctx, nil, "publish", cut, onnx, "--dir="+p.dir, "--name="+name)
}

func (p *program) runOnModel(ctx context.Context, result any, command string, cut modelFile, onnx []byte, flags ...string) error {
	dir, err := os.MkdirTemp("", "sliceproof-model-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "model.onnx")
	if err := durable.WriteFile(file, onnx); err != nil {
		return err
	}
	return p.run(ctx, result, append([]string{"model", command, file, fmt.Sprint("--slices=", cut.Slices), fmt.Sprint("--exact=", cut.Exact)}, flags...)...)
}
