package peers

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// generationsHeader carries the Generations of the store that opens a stream.
const generationsHeader = "Sliceproof-Generations"

var errReplaced = errors.New("a store has been replaced since the stream was opened")

// Generations returns what this store has been told of replacements.
func (s *Set) Generations() (g recovery.Generations) {
	for i, peer := range s.Stores() {
		g[i] = peer.Generation
	}
	return g
}

// SeenVoting is for a recovery.LogReport.
func (s *Set) SeenVoting() recovery.Generations {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seenVoting
}

// noteVoting takes the report of store number i, which was called as peer. A replaced machine's certificate would have been refused.
func (s *Set) noteVoting(i int, peer cluster.Peer, report *recovery.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if report.Voting && report.Generations[i] == peer.Generation {
		s.seenVoting[i] = max(s.seenVoting[i], peer.Generation)
	}
}

// tellOfReplacements tells a store of those that it has missed, but not of its own: only new keys make it its successor.
// What fails is left for the next survey.
func (s *Set) tellOfReplacements(ctx context.Context, to cluster.Peer, knows recovery.Generations) {
	for i, peer := range s.Stores() {
		if peer.Generation > knows[i] && peer.Name != to.Name {
			rpc.ReplacedCall.Call(ctx, s, to, &peer)
		}
	}
}

// OpenStream returns a stream to store number i, which must have the same Generations. It fails once they change.
func (s *Set) OpenStream(ctx context.Context, i int, path string) (net.Conn, error) {
	g := s.Generations()
	header := http.Header{builtin.IncarnationHeader: {s.Incarnation().Stamp()}, generationsHeader: {fmt.Sprint(g)}}
	conn, err := s.credentials.OpenStream(ctx, s.Stores()[i], path, header)
	if err != nil {
		return nil, err
	}
	return untilReplaced{conn, s, g}, nil
}

// AcceptStream is the other end of OpenStream. It answers the call itself if it fails.
func (s *Set) AcceptStream(w http.ResponseWriter, r *http.Request) (net.Conn, error) {
	g := s.Generations()
	if r.Header.Get(generationsHeader) != fmt.Sprint(g) {
		rpc.Refuse(w, recovery.ErrUntold)
		return nil, recovery.ErrUntold
	}
	conn, err := rpc.AcceptStream(w)
	if err != nil {
		return nil, err
	}
	return untilReplaced{conn, s, g}, nil
}

type untilReplaced struct {
	net.Conn
	set    *Set
	opened recovery.Generations
}

func (c untilReplaced) Write(p []byte) (int, error) {
	if c.set.Generations() != c.opened {
		return 0, errReplaced
	}
	return c.Conn.Write(p)
}

func (c untilReplaced) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.set.Generations() != c.opened {
		return 0, errReplaced
	}
	return n, err
}

// NoteVoted adds to SeenVoting what this store's state has recorded, which outlasts a restart.
func (s *Set) NoteVoted(voted recovery.Generations) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seenVoting = s.seenVoting.With(voted)
}
