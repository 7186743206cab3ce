package lease

// A gateway remembers two things for the day when the stores go back: the latest state that it has seen, so that it can
// stop them, and the changes to the tokens, so that a restore undoes no revocation. No lease rests on either file, and no
// call waits for the disk.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// lastSaveTime is how long a disk that hangs may hold up a stop.
const lastSaveTime = 5 * time.Second

// writeFile is a variable so that a test can make the disk hang.
var writeFile = durable.WriteFile

// pathOf is this cluster's own, or a new one laid out in the same place would take over the old one's tokens.
func pathOf(node *cluster.Config, name string) string {
	return filepath.Join(node.Data, name+"-"+node.Cluster+".json")
}

func (h *Holder) path(name string) string { return pathOf(h.Node, name) }

// Saved returns the changes to the tokens that a node's disk has.
func Saved(node *cluster.Config) store.Tokens { return readFile[store.Tokens](pathOf(node, "tokens")) }

// load passes over a file that is missing or damaged.
func (h *Holder) load() {
	h.Tokens.Merge(Saved(h.Node), store.Tokens{})
	h.mark = readFile[store.Mark](h.path("mark"))
	h.isGuard.Store(!readFile[bool](h.path("unsure")) && h.mark != store.Mark{}) // a disk with a mark and no other file is a guard's
}

// keepSaving writes each file when it has changed, until ctx ends, and then once more.
func (h *Holder) keepSaving(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		var savedTokens *store.Tokens
		var savedMark store.Mark
		savedUnsure := readFile[bool](h.path("unsure"))
		for more, failing := true, false; more; {
			more = process.Sleep(ctx, renewEvery)
			h.mu.Lock()
			mark := h.mark
			h.mu.Unlock()
			err := update(h.path("unsure"), &savedUnsure, !h.isGuard.Load())
			if err == nil { // since a mark by itself makes a guard
				err = update(h.path("mark"), &savedMark, mark)
			}
			err = errors.Join(err, update(h.path("tokens"), &savedTokens, h.Tokens.Committed()))
			if err != nil && !failing {
				h.Log.Warn("the tokens, or the state of the stores, could not be saved", "error", err)
			}
			failing = err != nil
		}
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(lastSaveTime):
	}
}

// keepGivingBack has the stores commit what only this gateway, or only a minority of them, knows of. That is how
// they learn of retired keys, too. It does not wait for a lease, so after a restore it is done while the gateways wait out the last ones.
func (h *Holder) keepGivingBack(ctx context.Context) {
	type pair struct {
		own    *store.Tokens
		stores uint64
	}
	var agreed pair
	for process.Sleep(ctx, renewEvery) {
		h.mu.Lock()
		held, answering := h.held, h.failure == nil && !(h.began.IsZero() && h.met.IsZero())
		h.mu.Unlock()
		now := pair{h.Tokens.All(), held.Sum}
		if now == agreed && held.Sum != 0 {
			continue
		}
		if lacking := now.own.Beyond(held.Tokens); lacking.Empty() {
			agreed = now
		} else if answering {
			h.Change(ctx, lacking) // or else the next round does
		}
	}
}

// revokeLost applies the revocations that were made while the stores lacked a token. One that came before the token is in the
// node's file too, so any that is new to the node came after. It needs h.taking.
func (h *Holder) revokeLost(committed store.Tokens) {
	known := h.Tokens.Committed()
	if !h.heard {
		h.lost = grant.All(nil, new(known.Beyond(committed)))
	}
	if len(h.lost) > 0 {
		h.Tokens.Merge(store.Tokens{Revoked: grant.Missed(h.lost, committed.Beyond(*known).Revoked)}, store.Tokens{})
	}
}

// A file has a hash of its contents, since a gateway hands them to the stores, and so to the whole cluster for good.
type file struct {
	Contents json.RawMessage `json:"changes"`
	SHA256   receipt.Digest  `json:"sha256"`
}

// update writes a value, unless it is the one that was last saved.
func update[T comparable](path string, saved *T, value T) error {
	if value == *saved {
		return nil
	}
	contents, err := json.Marshal(value)
	if err != nil {
		return err
	}
	data, err := json.Marshal(file{contents, sha256.Sum256(contents)})
	if err != nil {
		return err
	}
	if err = writeFile(path, data); err == nil {
		*saved = value
	}
	return err
}

// readFile returns the zero value unless the file is sound.
func readFile[T any](path string) (none T) {
	var f file
	var value T
	data, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(data, &f) != nil || f.SHA256 != sha256.Sum256(f.Contents) || json.Unmarshal(f.Contents, &value) != nil {
		return none
	}
	return value
}
