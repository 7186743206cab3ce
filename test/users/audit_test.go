package users

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// audit completes a command line. Both versions are approved, unless it names some.
func (u *users) audit(args ...any) []any {
	if !strings.Contains(fmt.Sprint(args...), "--model") {
		args = append(args, "--model", u.v1, "--model", u.v2)
	}
	return append([]any{"audit"}, args...)
}

// passes audits, and checks the results verified for each version.
func (u *users) passes(t *testing.T, v1, v2 int, args ...any) (r audit.Report) {
	t.Helper()
	u.Run(t, 0, &r, u.audit(args...)...)
	got := map[receipt.Digest]int{}
	for _, v := range r.Versions {
		got[v.Commitment] = v.Verified
	}
	if got[u.v1] != v1 || got[u.v2] != v2 || r.Verified != v1+v2 {
		t.Errorf("audit %v verified %v", args, got)
	}
	return r
}

// finds audits, and checks that the first problem is the given one.
func (u *users) finds(t *testing.T, problem string, args ...any) (r audit.Report) {
	t.Helper()
	if u.Run(t, 1, &r, u.audit(args...)...); len(r.Problems) == 0 || !strings.Contains(r.Problems[0], problem) {
		t.Errorf("audit %v found %q, want %q", args, r.Problems, problem)
	}
	return r
}

func (u *users) auditFolder(t *testing.T) {
	u.passes(t, 20, 20, "receipts")
	u.Run(t, 2, nil, "audit receipts") // a forged card's receipts verify under the commitment that they name
	if r := u.finds(t, "not among those given", "receipts --model", u.v1); r.Verified != 20 || r.ProblemCount != 20 {
		t.Errorf("the report is %+v", r)
	}
	u.Run(t, 2, nil, u.audit("receipts --from 2020-01-01")...)
	// A key that would check nothing is refused.
	u.Run(t, 2, nil, u.audit("receipts --log-key", u.Layout.LogKey)...)
	u.Run(t, 2, nil, u.audit("--dir cluster --log-key", u.Layout.LogKey)...)
	u.Run(t, 2, nil, u.audit()...)
	u.Run(t, 1, nil, u.audit("cluster/admin")...)

	_, path := u.claim(t, 0)
	good := u.Read(path)
	u.write(t, "receipts/z.receipt", good)
	if r := u.passes(t, 20, 20, "receipts"); r.Copies != 1 || r.Repeats != 0 {
		t.Errorf("%d copies, and %d repeats", r.Copies, r.Repeats)
	}
	// Anyone with the model can prove another claim under the same ID.
	other, _ := u.claim(t, 1)
	u.write(t, "other.jsonl", bytes.Replace(other, []byte("claim-1"), []byte("claim-0"), 1))
	u.Run(t, 0, nil, "prove v1.onnx --slices 3 --tenant insurer-01 --requests other.jsonl --out offline")
	u.write(t, "receipts/z.receipt", u.Read("offline/0.receipt"))
	u.finds(t, "has another result", "receipts")
	// Its batch's proof has been seen to verify, which must not help it.
	u.write(t, "receipts/z.receipt", []byte(strings.Replace(string(good), "insurer-01", "insurer-02", 1)))
	if r := u.finds(t, `z.receipt": the proof does not verify`, "receipts"); r.Verified != 40 {
		t.Errorf("the report is %+v", r)
	}
	// Nor may the folder pass for an empty archive.
	e2e.Check(t, os.Mkdir(u.Path("receipts/segments"), 0o700))
	u.Run(t, 1, nil, u.audit("receipts")...)
}

// A copied is a copy of a store's data folder, without the index.
type copied struct {
	t        *testing.T
	dir      string
	segments []*store.Segment // from number 1
}

func (u *users) copyArchive(t *testing.T, last uint64) *copied {
	c := &copied{t: t, dir: t.TempDir()}
	from := u.Path("cluster/store-1/data/archive")
	for _, folder := range []string{"segments", "blobs"} {
		e2e.Check(t, os.CopyFS(filepath.Join(c.dir, "archive", folder), os.DirFS(filepath.Join(from, folder))))
	}
	for _, name := range []string{"model-files", "keyring"} {
		e2e.Check(t, os.WriteFile(filepath.Join(c.dir, "archive", name), e2e.Must(os.ReadFile(filepath.Join(from, name))), 0o600))
	}
	for number := range last {
		file := e2e.Must(os.ReadFile(c.path(number + 1)))
		c.segments = append(c.segments, e2e.Must(store.ParseSegment(file[:len(file)-32])))
	}
	return c
}

// first returns the first segment that has outcomes. A switch's notice comes before it.
func (c *copied) first() *store.Segment {
	return c.segments[slices.IndexFunc(c.segments, func(s *store.Segment) bool { return len(s.Outcomes) > 0 })]
}

// forge writes the first segment's first batch again with some change, as an operator can, who has the keys.
func (c *copied) forge(change func(*body.Member)) string {
	ctx, s := c.t.Context(), c.first()
	files := e2e.Must(archive.NewReader(filepath.Join(c.dir, "archive")))
	ring := e2e.Must(vault.NewKeys(files, vault.NoMaster).Ring(ctx))
	b := e2e.Must(body.Open(s, ring))
	row := &e2e.Must(b.Rows(b.Tenants[0]))[0]
	card := e2e.Must(receipt.ParseCard(e2e.Must(files.File(ctx, row.Header.Model, store.CardFile))))
	r := row.Receipt(e2e.Must(b.Tree(row, card)))
	m := body.Member{Card: card, Requests: []*store.Request{{Header: row.Header}}, Batch: &receipt.Batch{
		Rows: r.Rows, Slices: r.Slices, Entries: []receipt.Entry{r.Entry}, PaddingOutput: r.Entry.Output, Place: r.Place, Proof: r.Proof,
	}}
	change(&m)
	f, stored := e2e.Must(body.Draft{Members: []body.Member{m}}.Encode(ring, s.Time)), s.Outcomes[0].Header.Key
	s.Seed, s.Outcomes, s.Overtaken, s.Payload = f.Seed, f.Outcomes, nil, f.Payload
	s.Sections, s.Period = f.Sections, f.Period
	for i := range s.Outcomes {
		s.Outcomes[i].Header.Key = stored
	}
	s.Root = s.Leaves().Root()
	return c.save(true)
}

func (c *copied) path(number uint64) string {
	return filepath.Join(c.dir, fmt.Sprintf("archive/segments/000000/%09d.seg", number))
}

// save writes the segments as a careful forger would: each with its own hash, and
// if rechain is set with its parent's.
func (c *copied) save(rechain bool) string {
	var parent store.Head
	for _, s := range c.segments {
		if rechain {
			s.Parent = parent.Hash
		}
		data, head := s.Encode()
		e2e.Check(c.t, os.WriteFile(c.path(s.Number), append(data, head.Hash[:]...), 0o600))
		parent = head
	}
	return c.dir
}

func (u *users) auditArchive(t *testing.T) {
	u.AwaitProvers(t, 3) // and redundant stores
	whole := u.passes(t, 20, 20, "--dir cluster")
	head, v2 := whole.Head, whole.Versions[1]
	if v2.Tenants["insurer-03"] != 20 {
		t.Errorf("the tenants are %v", v2.Tenants)
	}
	switched := v2.First.Format(time.RFC3339Nano)
	u.passes(t, 20, 0, "--dir cluster --to", switched)
	u.passes(t, 0, 20, "--dir cluster --from", switched, "--to", v2.Last.Format(time.DateOnly), "--model", u.v2, "--head", head)
	u.passes(t, 0, 20, "--dir cluster --from", switched, "--model", u.v2)
	u.finds(t, "not among those given", "cluster/store-2/data --from", switched, "--model", u.v2) // a folder's first audit verifies the whole log
	u.passes(t, 20, 20, "cluster/store-2/data --dir cluster --head", head)
	u.finds(t, "not among those given", "--dir cluster --model", u.v2)
	fresh := func() *copied { return u.copyArchive(t, head.Number) }
	u.passes(t, 20, 20, fresh().save(true), "--head", head)

	c := fresh()
	first := c.first().Number
	e2e.Check(t, os.Remove(c.path(first)))
	u.finds(t, fmt.Sprintf("segment %d: missing", first), c.dir, "--from", switched)

	c = fresh()
	e2e.Check(t, os.WriteFile(c.path(first), e2e.Flipped(e2e.Must(os.ReadFile(c.path(first))), 1000), 0o600))
	u.finds(t, "does not match its hash", c.dir)

	c = fresh()
	e2e.Check(t, os.Remove(c.path(head.Number)))
	u.finds(t, "missing", c.dir, "--head", head)
	u.finds(t, "missing", c.dir, "--dir cluster")

	c = fresh()
	c.segments[0].Time = c.segments[0].Time.AddDate(-1, 0, 0)
	u.finds(t, "segment 2 does not follow segment 1", c.save(false), "--from", switched)
	u.finds(t, "is not the one in the head", c.save(true), "--head", head)

	u.finds(t, fmt.Sprintf("segment %d: the proof does not verify", first), fresh().forge(func(m *body.Member) { m.Batch.Entries[0].Output[0]++ }))
	u.finds(t, "is not request", fresh().forge(func(m *body.Member) { m.Batch.Entries[0].ID = "another" }))

	c = fresh()
	c.first().Outcomes[0].Header.Key.ID = "another"
	u.finds(t, "is stored under another ID", c.save(true))

	c = fresh()
	c.first().Outcomes[0].Leaf[0]++
	u.finds(t, "its entry in the log is not that of", c.save(true))
	c.first().Root = c.first().Leaves().Root()
	u.finds(t, "the log has another outcome", c.save(true))
}
