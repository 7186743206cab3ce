//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/test/checker/servers"
)

type storageCmd struct {
	Dir      string   `required:"" type:"path" help:"A new folder for the servers' data and logs."`
	Host     string   `default:"127.0.0.1" help:"The address on which they listen."`
	BasePort int      `default:"8540" help:"The first of their ten ports."`
	Set      []string `sep:"none" placeholder:"NAME=VALUE" help:"A setting for PostgreSQL."`
}

func (c *storageCmd) Run(ctx context.Context) error {
	if err := os.Mkdir(c.Dir, 0o777); err != nil {
		return err
	}
	pair, err := servers.StartPair(ctx, c.Dir, c.Host, [2]int{c.BasePort, c.BasePort + 1}, c.Set...)
	if err != nil {
		return err
	}
	defer pair.Stop()
	if err := pair.Primary.Create(ctx, "claims"); err != nil {
		return err
	}
	bucket := servers.Bucket{Dir: filepath.Join(c.Dir, "bucket"), Host: c.Host}
	for i := range bucket.Ports {
		bucket.Ports[i] = c.BasePort + 2 + i
	}
	stop, err := bucket.Start(ctx)
	if err != nil {
		return err
	}
	defer stop()
	fmt.Printf("export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s DATABASE='%s' BLOBS='%s'\n",
		servers.AccessKey, servers.Password, servers.URL("claims", pair.Primary), bucket.URL())
	<-ctx.Done()
	return nil
}
