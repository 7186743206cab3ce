package main

import (
	"context"
	"runtime/debug"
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
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		v.Version, v.Go = info.Main.Version, info.GoVersion
	}
	con.result(v, "sliceproof %s, built with %s", v.Version, v.Go)
	return nil
}
