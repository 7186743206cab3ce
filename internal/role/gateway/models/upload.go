package models

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"mime/multipart"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/receipt"
)

// roomTime is how long a sealer has to say whether it could import a file.
const roomTime = 2 * time.Second

// sealerFor returns a sealer that has the disk for an upload, before that is read. One of unknown length is refused when
// too much of it has been.
func (h *Handler) sealerFor(ctx context.Context, upload int64) (cluster.Peer, error) {
	if upload > limit.MaxModel+limit.MaxManifest {
		return cluster.Peer{}, problem.New(problem.TooLarge, "body: a model's file may have at most %d bytes", limit.MaxModel)
	}
	refusal := errors.New("none is live")
	for _, sealer := range h.Provers.Status().Sealers {
		asking, cancel := context.WithTimeout(ctx, roomTime)
		_, err := sealerapi.RoomCall.Call(asking, h.Dialer, sealer, &upload)
		if cancel(); err == nil {
			return sealer, nil
		} else if !errors.Is(refusal, sealerapi.ErrTooLarge) {
			refusal = err
		}
	}
	return cluster.Peer{}, importProblem(refusal)
}

func importProblem(err error) error {
	switch {
	case errors.Is(err, sealerapi.ErrTooLarge):
		return problem.New(problem.TooLarge, "body: %v", err)
	case errors.Is(err, sealerapi.ErrBadModel):
		return problem.New(problem.Invalid, "%v", err)
	}
	return problem.New(problem.Unavailable, "no sealer could import the model; send it again: %v", err)
}

// An upload is a card, and a sealer's reply for it.
type upload struct {
	card *receipt.Card
	// stored says that the stores had the version's manifest, so that the reply has none.
	stored bool
	reply  io.ReadCloser
}

// importUpload reads the card, and passes it on to a sealer with the ONNX file.
func (h *Handler) importUpload(c *call.Call, sealer cluster.Peer, name string, seen *store.Catalog) (*upload, error) {
	r := c.R.WithContext(c.R.Context())
	r.Body = io.NopCloser(c.Upload())
	form, err := r.MultipartReader()
	if err != nil {
		return nil, call.Unreadable(err)
	}
	part, err := nextPart(form, store.ManifestFile, limit.MaxManifest)
	if err != nil {
		return nil, err
	}
	u := &upload{}
	if u.card, err = cardIn(part); err != nil {
		return nil, err
	}
	if part, err = nextPart(form, store.ONNXFile, limit.MaxModel); err != nil {
		return nil, err
	}
	var query []string
	commitment := u.card.Commitment()
	if slices.Contains(seen.Published[name], store.Digest(commitment)) {
		query = append(query, sealerapi.Known)
	}
	if u.stored = isPublished(seen, commitment) && h.hasManifest(c, commitment); u.stored {
		query = append(query, sealerapi.Stored)
	}
	// Only this goroutine may read the call's body, and the transport could go on reading after a refusal.
	onnx, toSealer := io.Pipe()
	var importing errgroup.Group
	importing.Go(func() error {
		defer onnx.Close()
		reply, err := sealerapi.Import(r.Context(), h.Dialer, sealer, u.card.Bytes(), onnx, query...)
		u.reply = sealersReply{reply}
		return err
	})
	_, unread := io.Copy(toSealer, part)
	toSealer.CloseWithError(unread)
	err = importing.Wait()
	if own, ok := errors.AsType[*problem.Problem](unread); ok && err != nil {
		return nil, own
	} else if err != nil {
		return nil, importProblem(err)
	}
	return u, nil
}

func isPublished(c *store.Catalog, version store.Digest) bool {
	return len(c.NamesOf(version)) > 0 && !c.Lives[version].Gone()
}

func (h *Handler) hasManifest(c *call.Call, version store.Digest) bool {
	ctx, cancel := context.WithTimeout(c.R.Context(), limit.StoreTime)
	defer cancel()
	_, err := h.Stores.File(ctx, version, store.ManifestFile)
	return err == nil
}

// cardIn reads a manifest, and keeps only its card. The plans are the uploader's word, so nothing parses them.
func cardIn(manifest io.Reader) (*receipt.Card, error) {
	head := &io.LimitedReader{R: manifest, N: receipt.MaxCardSize + 1}
	lines := bufio.NewReader(head)
	line, err := lines.ReadBytes('\n')
	if err != nil && err != io.EOF {
		return nil, err
	}
	card, err := receipt.ParseCard(bytes.TrimSuffix(line, []byte("\n")))
	if err == nil {
		err = card.Provable()
	}
	if err != nil {
		return nil, problem.New(problem.Invalid, "manifest: %v", err)
	}
	plans := sha256.New()
	if _, err := io.Copy(plans, io.MultiReader(lines, manifest)); err != nil {
		return nil, err
	} else if receipt.Digest(plans.Sum(nil)) != card.Manifest {
		return nil, problem.New(problem.Invalid, "manifest: it is not the one that its card names")
	}
	return card, nil
}

// next returns the reply's next part, which must be a small one.
func (u *upload) next() ([]byte, error) {
	part, err := sealerapi.NextPart(u.reply)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(part)
}

// putModel stores the rest of the reply.
func (u *upload) putModel(ctx context.Context, stores store.Store) error {
	onnx, err := sealerapi.NextPart(u.reply)
	if err != nil {
		return err
	}
	return modelfile.PutFrom(ctx, stores, u.card.Commitment(), onnx, func(to io.Writer) error {
		_, err := io.Copy(to, u.reply)
		return err
	})
}

// A formPart fails with the problem that its sender should get.
type formPart struct {
	*multipart.Part
	left, limit int64
}

func nextPart(form *multipart.Reader, name string, limit int64) (*formPart, error) {
	part, err := form.NextPart()
	if own, ok := errors.AsType[*problem.Problem](err); ok {
		return nil, own
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, call.Unreadable(err)
	} else if err != nil || part.FormName() != name {
		return nil, problem.New(problem.Invalid, "%s: must be the form's next part", name)
	}
	return &formPart{part, limit, limit}, nil
}

func (p *formPart) Read(b []byte) (int, error) {
	n, err := p.Part.Read(b)
	if p.left -= int64(n); p.left < 0 {
		return n, problem.New(problem.TooLarge, "%s: larger than %d bytes", p.FormName(), p.limit)
	} else if own, ok := errors.AsType[*problem.Problem](err); ok {
		return n, own
	} else if err != nil && err != io.EOF {
		return n, call.Unreadable(err)
	}
	return n, err
}

// A sealersReply fails with a problem that says to try again.
type sealersReply struct{ io.ReadCloser }

func (r sealersReply) Read(b []byte) (int, error) {
	n, err := r.ReadCloser.Read(b)
	if err != nil && err != io.EOF {
		err = importProblem(err)
	}
	return n, err
}
