package main

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/web"
)

func init() {
	commands = append(commands, &struct {
		Page pageCmd `cmd:"" group:"checking" help:"Write the page that verifies a receipt in a browser. It is one file, and needs no server."`
	}{})
}

type pageCmd struct {
	Out string `default:"verify.html" placeholder:"verify.html" help:"The file to write."`
}

func (c *pageCmd) Run(_ context.Context, con *console) error {
	page, err := web.Verify()
	if err != nil {
		return err
	}
	if err := durable.Overwrite(c.Out, page, 0o644); err != nil {
		return err
	}
	sum := fmt.Sprintf("%x", sha256.Sum256(page))
	con.result(map[string]string{"page": c.Out, "sha256": sum}, "Open %s in a browser, and drop a receipt on it.\nIts SHA-256 is %s", c.Out, sum)
	return nil
}
