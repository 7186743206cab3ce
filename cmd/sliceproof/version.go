package main

import (
	"context"
	"runtime"

	"github.com/sliceproof/sliceproof/internal/node/release"
	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

func init() {
	commands = append(commands, &struct {
		Version versionCmd `cmd:"" help:"Show how this binary was built."`
	}{})
}

type versionCmd struct{}

func (versionCmd) Run(_ context.Context, con *console) error {
	var v struct {
		Version string `json:"version"`
		Go      string `json:"go"`
		Kernels string `json:"kernels"`
	}
	v.Version, v.Go, v.Kernels = release.Current, runtime.Version(), cpu.Kernels()
	con.result(v, "sliceproof %s, built with %s, running %s kernels", v.Version, v.Go, v.Kernels)
	con.noteIfSlow()
	return nil
}

// slowKernels is for whoever runs without vector kernels, as after a plain go install.
const slowKernels = "proving is about four times slower without vector kernels, " +
	"which need an x86-64 processor with AVX2 and a build with GOEXPERIMENT=simd"

func (c *console) noteIfSlow() {
	if !cpu.AVX2 {
		c.note("warning: %s", slowKernels)
	}
}
