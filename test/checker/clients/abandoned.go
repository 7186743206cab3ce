package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// AbandonSwitch activates a published version through a proxy, which passes reads on and holds the first call that is
// none. The command is killed then. deliver passes that call on.
func (c *Clients) AbandonSwitch(ctx context.Context, v int) (deliver func(context.Context) error, _ error) {
	command, kill := context.WithCancel(ctx)
	defer kill()
	held := make(chan func(context.Context) (int, []byte), 1)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		data, _ := io.ReadAll(r.Body) // the gateway refuses a call that was cut short
		pass := func(ctx context.Context) (int, []byte) {
			var body bytes.Buffer
			gateway := c.layout.Gateways[rand.IntN(len(c.layout.Gateways))]
			status, _ := c.send(ctx, callTime, r.Method, gateway+r.RequestURI, c.adminToken(), data, &body)
			return status, body.Bytes()
		}
		if r.Method == http.MethodGet {
			status, body := pass(r.Context())
			if status == history.NoAnswer {
				status = http.StatusServiceUnavailable
			}
			w.WriteHeader(status)
			w.Write(body)
			return
		}
		select {
		case held <- pass:
		default:
		}
		kill()
		panic(http.ErrAbortHandler)
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	defer proxy.Close()

	dir, err := c.behind(proxy.URL)
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := c.activateFrom(command, dir, v); len(held) == 0 {
		return nil, errors.Join(err, errors.New("the command made no call that could be held"))
	}
	pass := <-held
	return func(ctx context.Context) error {
		return c.Demand(ctx, history.Contract, "a switch that was held up is made or refused", func(ctx context.Context) error {
			if status, body := pass(ctx); status != http.StatusOK && status != http.StatusConflict {
				return fmt.Errorf("it answered %d %.100s", status, body)
			}
			return nil
		})
	}, nil
}

// behind makes a folder whose cluster.json lists a proxy as the only gateway.
func (c *Clients) behind(proxy string) (dir string, err error) {
	var layout map[string]any
	if err := readJSON(filepath.Join(c.Dir, "cluster.json"), &layout); err != nil {
		return "", err
	}
	if dir, err = os.MkdirTemp(c.Dir, "proxied"); err != nil {
		return "", err
	}
	layout["gateways"] = []string{proxy}
	data, _ := json.Marshal(layout) // it was parsed from JSON
	return dir, errors.Join(os.WriteFile(filepath.Join(dir, "cluster.json"), data, 0o600), os.Symlink("../ca.pem", filepath.Join(dir, "ca.pem")))
}
