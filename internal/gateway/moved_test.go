package gateway

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

func TestAGatewayWaitsUntilItsDiskSaysWhetherItWasLeftBehind(t *testing.T) {
	config := &cluster.Config{Cluster: "c", Data: filepath.Join(t.TempDir(), "data")}
	if err := os.Symlink(config.Data, config.Data); err != nil { // so that nothing below it can be looked up
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Run(ctx, config, slog.New(slog.DiscardHandler)); err != nil {
		t.Errorf("it went on to load its keys, of which it has none: %v", err)
	}
}

func TestAGatewayThatHasMovedDoesNotServeWithItsOldConfiguration(t *testing.T) {
	config := &cluster.Config{Cluster: "c", Data: t.TempDir(), External: &cluster.External{}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	Run(ctx, config, slog.New(slog.DiscardHandler))
	config.External = nil
	if err := Run(ctx, config, slog.New(slog.DiscardHandler)); err != nil {
		t.Errorf("it went on to load its keys, of which it has none: %v", err)
	}
}
