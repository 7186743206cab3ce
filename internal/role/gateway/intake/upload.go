package intake

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"hash"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/role/gateway/jobfile"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

const (
	// A piece is stored once it has so many lines or bytes. The scheduler loads whole pieces.
	pieceLines, pieceBytes = 4096, 2 << 20
	// piecesAtOnce are on their way to the stores, each in pieceCopies: as it is, encrypted, and encoded for a call.
	piecesAtOnce, pieceCopies = 2, 3
	// lineBytes is what a line takes besides its codes, and idBytes what its ID takes besides its text.
	lineBytes, idBytes = 512, 64
)

// An upload is one reading of a job's body. For a job that is known already it has no card, and only computes the fingerprint.
type upload struct {
	in *Intake
	*Job
	card *receipt.Card

	lines            int
	codes, mostCodes int            // of all the lines, and of the longest
	ids              map[string]int // their lines' numbers
	fingerprint      hash.Hash
	other            hash.Hash // is to the lines' other fingerprints what that is to their own
	digest           logproof.LinesDigest
	details          JobDetails // once all has been read

	stored   store.Upload
	piece    []byte     // that is being filled
	span     store.Span // of that
	sending  []*sending // oldest first
	pieces   []store.Piece
	accepted bool
}

// A parsedLine also has the fingerprint that it would have had, had the gateways added its salt or not done so.
type parsedLine struct {
	store.Request
	other store.Digest
}

// A sending is a piece on its way to the stores.
type sending struct {
	store.Piece
	errgroup.Group
}

func (u *upload) begin(ctx context.Context) (err error) {
	ctx, cancel := u.in.patiently(ctx)
	defer cancel()
	u.stored, err = u.in.Stores.BeginUpload(ctx, u.Key.Tenant)
	u.piece, u.span = store.NewPiece(), store.Span{First: 1}
	return err
}

// keepAlive stores a piece with no lines now and then, until ctx ends. The stores drop an upload that gets no piece for long, and
// on a slow link even one line may take longer. The job does not name these pieces, so they are swept away.
func (u *upload) keepAlive(ctx context.Context) {
	for process.Sleep(ctx, store.UploadPatience/6) {
		soon, cancel := context.WithTimeout(ctx, 2*limit.StoreTime)
		u.in.Stores.PutPiece(soon, u.stored, []byte(rand.Text())) // if the upload is gone, its next real piece finds out
		cancel()
	}
}

// close drops the upload, unless it has become a job. If that fails, the stores drop it later.
func (u *upload) close(ctx context.Context) {
	for _, s := range u.sending {
		s.Wait()
	}
	if u.stored.Number != 0 && !u.accepted {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit.StoreTime/4)
		defer cancel()
		u.in.Stores.DropUpload(ctx, u.stored)
	}
}

// read returns once every line has been checked, and every piece is durable.
func (u *upload) read(ctx context.Context) error {
	u.ids, u.fingerprint, u.other = map[string]int{}, sha256.New(), sha256.New()
	file := jobfile.Reader[parsedLine]{
		Parse:    func(text []byte) (parsedLine, error) { return u.parse(ctx, text) },
		Complete: u.commit, LineBytes: lineBytes, Charge: u.Charge, Parsing: u.Parsing,
		Take: func(line jobfile.Line, r *parsedLine) error { return u.take(ctx, line, r) },
	}
	if u.card != nil {
		file.LineBytes += receipt.Width(u.card.Inputs)
		reading, stop := context.WithCancel(ctx)
		defer stop()
		go u.keepAlive(reading)
	}
	if err := file.Read(ctx, u.Body); err != nil {
		return err
	}
	if u.lines == 0 {
		return problem.New(problem.Invalid, "body: it has no line")
	}
	u.details = JobDetails{store.Digest(u.fingerprint.Sum(nil)), u.digest.Sum(), u.More}
	if u.span.Count > 0 {
		u.send(ctx)
	}
	return cmp.Or(u.awaitPieces(0), u.CheckToken())
}

// parse is called on several cores at once.
func (u *upload) parse(ctx context.Context, text []byte) (line parsedLine, _ error) {
	r, err := u.Parse(text)
	if err != nil {
		return line, err
	}
	if err := u.checkLine(r); err != nil {
		return line, err
	}
	salting, err := u.in.saltingOf(ctx, store.Key{Tenant: u.Key.Tenant, ID: receipt.LineID(u.Key.ID, r.ID)}, r, u.OwnSalts)
	if err != nil {
		return line, err
	}
	if line.other = salting.salted; salting.add {
		line.other = r.Fingerprint()
	}
	r = salting.asNew(r)
	if line.Header.Key.ID = r.ID; u.card == nil {
		line.Header.Fingerprint = r.Fingerprint()
		return line, nil
	}
	if err := u.checkNewLine(r, u.card.Commitment()); err != nil {
		return line, err
	}
	claim, err := u.card.Quantize(r)
	if err != nil {
		return line, problem.Malformed(err)
	}
	line.Header.Fingerprint, line.Codes, line.Raw = claim.Fingerprint(), claim.Codes, claim.Raw
	return line, nil
}

// commit gives some lines their input commitments.
func (u *upload) commit(lines []parsedLine) {
	if u.card == nil {
		return
	}
	claims := make([]receipt.Claim, len(lines))
	for i := range lines {
		claims[i] = u.card.Claim(lines[i].Codes, lines[i].Raw)
	}
	for i, commitment := range receipt.Commitments(claims) {
		lines[i].Header.InputCommitment = commitment
	}
}

// take is given the lines in order.
func (u *upload) take(ctx context.Context, line jobfile.Line, r *parsedLine) error {
	id := r.Header.Key.ID
	if first, taken := u.ids[id]; taken {
		return problem.New(problem.Invalid, "id: %q is that of line %d too", id, first).WithCode("repeated_id")
	}
	u.ids[id], u.lines = line.Number, u.lines+1
	u.fingerprint.Write(append(append([]byte(id), ' '), r.Header.Fingerprint[:]...))
	other := cmp.Or(r.other, r.Header.Fingerprint)
	u.other.Write(append(append([]byte(id), ' '), other[:]...))
	before := len(u.piece)
	if u.card != nil {
		u.digest.Add(id, r.Header.InputCommitment)
		u.piece = store.AppendLine(u.piece, &r.Request)
		u.span.Count++
		u.codes, u.mostCodes = u.codes+len(r.Codes), max(u.mostCodes, len(r.Codes))
	}
	for !u.Charge.Grow(idBytes+len(id)+pieceCopies*(len(u.piece)-before), quota.Submission) {
		if len(u.sending) == 0 {
			return jobfile.ErrNoRoom
		}
		if err := u.awaitPieces(len(u.sending) - 1); err != nil {
			return err
		}
	}
	if u.card == nil || u.span.Count < pieceLines && len(u.piece) < pieceBytes {
		return nil
	}
	err := u.awaitPieces(piecesAtOnce - 1)
	if err == nil {
		u.send(ctx)
	}
	return err
}

// send begins to store the piece that has been filled.
func (u *upload) send(ctx context.Context) {
	s, data := &sending{Piece: store.Piece{Span: u.span, Bytes: len(u.piece) - len(store.NewPiece())}}, u.piece
	s.Go(func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, 2*limit.StoreTime)
		defer cancel()
		s.Hash, err = u.in.Stores.PutPiece(ctx, u.stored, data)
		return err
	})
	u.sending = append(u.sending, s)
	u.piece, u.span = store.NewPiece(), store.Span{First: u.span.End()}
}

// awaitPieces waits until only so many are on their way.
func (u *upload) awaitPieces(left int) error {
	for ; len(u.sending) > left; u.sending = u.sending[1:] {
		s := u.sending[0]
		if err := s.Wait(); err != nil {
			return err
		}
		u.pieces = append(u.pieces, s.Piece)
		u.Charge.Grow(-pieceCopies*s.Bytes, quota.Submission)
	}
	return nil
}
