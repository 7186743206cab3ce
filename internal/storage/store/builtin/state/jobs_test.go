package state

import (
	"errors"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

func TestATenantsWaitingBytesAreBounded(t *testing.T) {
	const half = store.MaxWaitingBytes / 2
	s := begin(t)
	upload := func(tenant string) uint64 { return s.do(Command{Upload: &Upload{BeginFor: tenant}}).Upload.Number }
	put := func(what string, number uint64, line, bytes int, want error) store.Piece {
		t.Helper()
		p := store.Piece{Span: store.Span{First: line, Count: 1}, Hash: store.Digest{byte(number), byte(line)}, Bytes: bytes}
		if err := s.do(Command{Upload: &Upload{Number: number, Piece: &p}}).Err; !errors.Is(err, want) {
			t.Fatalf("%s: got %v, want %v", what, err, want)
		}
		return p
	}
	first, second := upload("acme"), upload("acme")
	pieces := []store.Piece{put("a half", first, 1, half, nil), put("the other half", first, 2, half, nil)}
	put("the same piece again", first, 2, half, nil)
	put("beside a full upload", second, 1, 1, store.ErrTooMuch)
	put("for another tenant", upload("other"), 1, 1, nil)

	job := store.Job{Key: key(1), ModelName: "fraud", Model: s.version.Model, Lines: 2, Upload: first, Pieces: pieces}
	check(s.do(Command{AcceptJob: &AcceptJob{Epoch: s.Meta().Epoch, NewJob: builtin.NewJob{Job: job, Since: s.version.Since}}}).Err)
	put("beside a full job", second, 1, 1, store.ErrTooMuch)

	at := s.Meta()
	segment := &store.Segment{Number: at.Head.Number + 1, Parent: at.Head.Hash, Outcomes: []store.Outcome{{Header: store.Header{Key: job.Key}, Line: 1}}}
	_, head := segment.Encode()
	check(s.do(Command{Commit: NewCommit(at, segment, head, []string{"batch"})}).Err)
	put("once a piece is decided", second, 1, half, nil)
	put("beyond that", second, 2, 1, store.ErrTooMuch)
	s.do(Command{Upload: &Upload{Number: second}})
	put("once an upload is dropped", upload("acme"), 1, half, nil)
}

// acceptJob proposes one of a line, and returns its piece.
func (s *story) acceptJob(id int, checked uint64) (Result, store.Digest) {
	upload := s.do(Command{Upload: &Upload{BeginFor: "acme"}}).Upload.Number
	p := store.Piece{Span: store.Span{First: 1, Count: 1}, Hash: store.Digest{byte(upload)}, Bytes: 1}
	s.do(Command{Upload: &Upload{Number: upload, Piece: &p}})
	job := store.Job{Key: key(id), ModelName: "fraud", Model: s.version.Model, Lines: 1, Upload: upload, Pieces: []store.Piece{p}}
	return s.do(Command{AcceptJob: &AcceptJob{Epoch: s.Meta().Epoch, Checked: checked, NewJob: builtin.NewJob{Job: job, Since: s.version.Since}}}), p.Hash
}

func (s *story) commitOf(segment store.Segment) Command {
	segment.Number, segment.Parent = s.Meta().Head.Number+1, s.Meta().Head.Hash
	_, head := segment.Encode()
	return Command{Commit: NewCommit(s.Meta(), &segment, head, nil)}
}

func lineOf(id int) store.Segment {
	return store.Segment{Outcomes: []store.Outcome{{Header: store.Header{Key: key(id)}, Line: 1}}}
}

func TestAJobIsRefusedUnlessItsProposerHasSeenTheLastFiling(t *testing.T) {
	s := begin(t)
	s.acceptJob(1, 0)
	s.do(s.commitOf(lineOf(1)))
	s.do(s.commitOf(store.Segment{Filed: read(s.Machine, (*View).WholeJobs)}))
	if late, _ := s.acceptJob(1, 1); !late.Refused {
		t.Errorf("a name that has just been filed is given to %+v", late.Job)
	}
	if other, _ := s.acceptJob(2, 2); other.Job == nil {
		t.Errorf("a new name gets %+v", other)
	}
}

func TestACommitOnItsWayDecidesNoLineThatIsGivenUp(t *testing.T) {
	s := begin(t)
	_, piece := s.acceptJob(1, 0)
	late := s.commitOf(lineOf(1))
	if s.do(Command{GiveUp: &GiveUp{Pieces: []store.Digest{piece}}}); !s.do(late).Refused {
		t.Error("a tenant may have been told that the job is lost, and its line has an outcome")
	}
}

func TestTheNewsOfOneJobDoesNotGrowWithTheOpenJobs(t *testing.T) {
	s := begin(t)
	var sizes []int
	for id := range 500 {
		since := s.Meta().Jobs
		s.acceptJob(id, 0)
		sizes = append(sizes, len(codec.Marshal(read(s.Machine, func(v *View) (*store.JobNews, error) { return s.JobNews(v, since) }))))
	}
	if first, last := sizes[0], sizes[len(sizes)-1]; last > 2*first {
		t.Errorf("the news of the first job has %d bytes, and of the last %d", first, last)
	}
}

func TestNoNewsOfAJobIsMissedInSilence(t *testing.T) {
	s := begin(t)
	newsSince := func(m *Machine, since uint64) *store.JobNews {
		return read(m, func(v *View) (*store.JobNews, error) { return m.JobNews(v, since) })
	}
	first, _ := s.acceptJob(1, 0)
	since, keysAndFiles := s.Meta().Jobs, s.KeysAndFiles()
	s.acceptJob(2, 0)
	s.do(s.commitOf(lineOf(1)))
	if n := newsSince(s.Machine, since); len(n.Changed) != 1 || n.Changed[0].Key != key(2) || !slices.Equal(n.Ended, []uint64{first.Job.Number}) {
		t.Errorf("the news is %+v", n)
	}
	restarted, err := NewMachine(s.db)
	if check(err); newsSince(restarted, since) != nil || newsSince(restarted, s.Meta().Jobs) == nil {
		t.Error("a machine that has restarted must have news from its start on, and none from before")
	}
	if s.KeysAndFiles() != keysAndFiles {
		t.Error("jobs count as keys or files")
	}
	for _, c := range []Command{{Keyring: &store.Keyring{Serial: 1}}, {Link: &Link{Epoch: s.Meta().Epoch}}} {
		before := s.KeysAndFiles()
		if s.do(c); s.KeysAndFiles() == before {
			t.Errorf("%+v does not count", c)
		}
	}

	var many jobChanges
	for revision := range uint64(3 * rememberedChanges) {
		many.add([]jobChange{{revision: revision + 1}})
	}
	for after := range uint64(3 * rememberedChanges) {
		changes, remembered := many.between(after, after+1)
		if whole := len(changes) == 1 && changes[0].revision == after+1; remembered != whole || !remembered && after >= 2*rememberedChanges {
			t.Fatalf("after revision %d come %v, and remembered is %t", after, changes, remembered)
		}
	}
}
