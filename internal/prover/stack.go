package prover

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/proverapi/duty"
)

// These bound the manifests that are kept of versions which aren't loaded, and the time to fetch one.
const manifestBytes, manifestTime = 64 << 20, 30 * time.Second

// proveStack leaves out the members that fail, and gives the first reason. It returns an error if that is all of them.
func (a *attempt) proveStack(ctx context.Context, in *proverapi.Input, lie bool) (*proverapi.Result, error) {
	if len(in.Members) == 0 {
		return &proverapi.Result{Data: []byte{0}}, nil
	}
	children := in.Children
	if lie {
		// A child's proof begins with the commitment to one of its links.
		i := rand.IntN(len(children))
		children[i] = bytes.Clone(children[i])
		corruptOne(children[i][:len(duty.Digest{})])
	}
	var members []proof.Member
	var unfetched error
	for _, m := range in.Members {
		manifest, err := a.manifestOf(ctx, m.Model)
		if unfetched = cmp.Or(unfetched, err); err == nil {
			members = append(members, proof.Member{Manifest: manifest, Rows: m.Rows, Slices: m.Slices, BatchRoot: m.BatchRoot, Children: children[:m.Children]})
		}
		children = children[m.Children:]
	}
	stack, failed, err := proof.ProveStack(ctx, members)
	leftOut := cmp.Or(unfetched, cmp.Or(failed...))
	if err != nil || stack == nil {
		return nil, cmp.Or(err, leftOut, errors.New("the stack has no members"))
	}
	result := &proverapi.Result{Data: stack}
	if leftOut != nil {
		result.LeftOut = leftOut.Error()
	}
	return result, nil
}

// manifestOf returns the manifest of any version that has a batch, loaded or not.
func (n *node) manifestOf(ctx context.Context, commitment duty.Digest) (*proof.Manifest, error) {
	n.mu.Lock()
	v := n.ready(commitment)
	n.mu.Unlock()
	if v != nil {
		return v.manifest, nil
	}
	return n.manifests.Get(ctx, commitment, func(ctx context.Context) (*proof.Manifest, int, error) {
		manifest, err := n.fetchManifest(ctx, commitment)
		if err != nil {
			return nil, 0, err
		}
		return manifest, len(manifest.Bytes()), nil
	})
}
