package models

import (
	"context"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/proof"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/sealerapi"
	"github.com/sliceproof/sliceproof/internal/storage/store"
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

// An upload is a manifest, and a sealer's reply: the ONNX file, and in the rest the model that both are of.
type upload struct {
	manifest *proof.Manifest
	onnx     *io.LimitedReader
	rest     io.ReadCloser
}

func (u *upload) copyCompiled(to io.Writer) error {
	_, err := io.Copy(to, u.rest)
	return err
}

// importUpload reads the manifest, and passes the ONNX file on to a sealer. known has every version that its name has had.
func (h *Handler) importUpload(r *http.Request, sealer cluster.Peer, known []store.Digest) (*upload, error) {
	form, err := r.MultipartReader()
	if err != nil {
		return nil, call.Unreadable(err)
	}
	part, err := nextPart(form, store.ManifestFile, limit.MaxManifest)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(part)
	if err != nil {
		return nil, err
	}
	u := &upload{}
	if u.manifest, err = proof.ParseManifest(data); err != nil {
		return nil, problem.New(problem.Invalid, "manifest: %v", err)
	}
	if part, err = nextPart(form, store.ONNXFile, limit.MaxModel); err != nil {
		return nil, err
	}
	card := u.manifest.Card()
	reply, err := sealerapi.Import(r.Context(), h.Dialer, sealer, card.Bytes(), slices.Contains(known, store.Digest(card.Commitment())), part)
	if own, ok := errors.AsType[*problem.Problem](err); ok {
		return nil, own
	} else if err != nil {
		return nil, importProblem(err)
	}
	u.rest = sealersReply{reply}
	if u.onnx, err = sealerapi.FirstPart(u.rest); err != nil {
		reply.Close()
		return nil, err
	}
	return u, nil
}

// A formPart fails with the problem that its sender should get.
type formPart struct {
	*multipart.Part
	left, limit int64
}

func nextPart(form *multipart.Reader, name string, limit int64) (*formPart, error) {
	part, err := form.NextPart()
	if err != nil || part.FormName() != name {
		return nil, problem.New(problem.Invalid, "%s: must be the form's next part", name)
	}
	return &formPart{part, limit, limit}, nil
}

func (p *formPart) Read(b []byte) (int, error) {
	n, err := p.Part.Read(b)
	if p.left -= int64(n); p.left < 0 {
		return n, problem.New(problem.TooLarge, "%s: larger than %d bytes", p.FormName(), p.limit)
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
