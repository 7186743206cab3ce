package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store/recovery"
)

// damageMarker is a file among etcd's that says why they may not be used again.
const damageMarker = "damaged"

// MarkDamaged ends all use of the member, and makes its files count as no log. The caller must Stop it.
func (s *Server) MarkDamaged(reason error) {
	if s.damage.CompareAndSwap(nil, &reason) {
		s.stop()
		err := cluster.WriteFile(filepath.Join(s.disk.dir, damageMarker), []byte(reason.Error()))
		s.disk.log.Error("this store stops voting", zap.NamedError("reason", reason), zap.Error(err))
	}
}

// Damage returns why the member was marked as damaged, or nil. If it is nil after something was
// read, then no damaged record had a part in that.
func (s *Server) Damage() error {
	if reason := s.damage.Load(); reason != nil {
		return *reason
	}
	return nil
}

// unlessDamaged withholds what has just been read, if it may rest on damage.
func unlessDamaged[T any](s *Server, reply *T, err error) (*T, error) {
	if damage := s.Damage(); damage != nil {
		return nil, damage
	}
	return reply, err
}

type checkedKV struct {
	etcdserverpb.KVServer
	server *Server
}

func (kv checkedKV) Range(ctx context.Context, r *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	reply, err := kv.KVServer.Range(ctx, r)
	return unlessDamaged(kv.server, reply, err)
}

func (kv checkedKV) Txn(ctx context.Context, r *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	reply, err := kv.KVServer.Txn(ctx, r)
	return unlessDamaged(kv.server, reply, err)
}

type checkedLocal struct {
	mvcc.WatchableKV
	server *Server
}

func (kv checkedLocal) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	result, err := kv.WatchableKV.Range(ctx, key, end, o)
	return unlessDamaged(kv.server, result, err)
}

// Applied returns the index of the last entry that the member has applied.
func (s *Server) Applied() uint64 {
	g := s.guard.Load()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.applied().Index
}

// Digest waits until the member has applied an entry, and returns the digest of its keys as of that.
func (s *Server) Digest(ctx context.Context, index uint64) (Digest, error) {
	for s.Applied() < index {
		if !cluster.Sleep(ctx, 2*time.Millisecond) {
			return Digest{}, ctx.Err()
		}
	}
	digest, err := s.guard.Load().digest(index)
	return digest, errors.Join(s.Damage(), err)
}

// Scrub reads all of the member's files, and marks it as damaged if they are. Any other error passes.
func (s *Server) Scrub(ctx context.Context) error {
	// The files change under the reader, so only damage that is seen three times counts.
	var err error
	for range 3 {
		if err = s.readFiles(); !errors.Is(err, ErrNoLog) {
			return err
		}
		if !cluster.Sleep(ctx, 300*time.Millisecond) {
			return ctx.Err()
		}
	}
	s.MarkDamaged(err)
	return err
}

func (s *Server) readFiles() (err error) {
	defer classify(&err)
	applied := s.Applied()
	last, err := s.disk.scanLog()
	if err != nil {
		return fmt.Errorf("etcd's log: %w", err)
	}
	if last < applied {
		return errLogCut
	}
	if _, err := os.Stat(datadir.ToBackendFileName(s.disk.dir)); err != nil {
		return err
	}
	f, err := s.disk.scratch()
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	if err := s.CopyDatabase(f); err != nil {
		return err
	}
	_, _, err = verify(f)
	return err
}

// scanLog checks the log's checksums, and returns the highest index in it. Unlike readLog it
// keeps no entries, which under load can be hundreds of megabytes.
func (d *Disk) scanLog() (last uint64, _ error) {
	paths, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(d.dir), "*.wal"))
	var files []fileutil.FileReader
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return 0, err
		}
		defer f.Close()
		files = append(files, fileutil.NewFileReader(f))
	}
	for decoder, record := wal.NewDecoder(files...), new(walpb.Record); ; {
		err := decoder.Decode(record)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // the last record may be half written
			return last, nil
		}
		if err != nil {
			return 0, err
		}
		switch record.GetType() {
		case wal.CrcType: // each file begins with the checksum that the one before ended with
			if before := decoder.LastCRC(); before != 0 && before != record.GetCrc() {
				return 0, wal.ErrCRCMismatch
			}
			decoder.UpdateCRC(record.GetCrc())
		case wal.EntryType:
			last = max(last, wal.MustUnmarshalEntry(record.GetData()).GetIndex())
		case wal.SnapshotType:
			var snapshot walpb.Snapshot
			if err := proto.Unmarshal(record.GetData(), &snapshot); err != nil {
				return 0, err
			}
			last = max(last, snapshot.GetIndex())
		}
	}
}

// scratch makes a file that OpenDisk deletes if the caller has not.
func (d *Disk) scratch() (*os.File, error) { return os.CreateTemp(d.config.Data, "etcd.copy-") }

// receiveSnapshot lets etcd have a leader's database only once it is verified and prepared.
// Otherwise a damaged leader would spread its damage to every follower that lags.
func (s *Server) receiveSnapshot(w http.ResponseWriter, r *http.Request) error {
	// The body is the length of a Raft message, the message, and the database.
	head := make([]byte, 8)
	if _, err := io.ReadFull(r.Body, head); err != nil {
		return err
	}
	encoded, err := io.ReadAll(io.LimitReader(r.Body, int64(min(binary.BigEndian.Uint64(head), 1<<20))))
	var message raftpb.Message
	if err := errors.Join(err, proto.Unmarshal(encoded, &message)); err != nil {
		return err
	}
	f, err := s.disk.scratch()
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	if _, err := io.Copy(f, r.Body); err != nil {
		return err
	}
	at := message.GetSnapshot().GetMetadata()
	if err := s.disk.prepare(f.Name(), recovery.Position{Term: at.GetTerm(), Index: at.GetIndex()}); err != nil {
		return fmt.Errorf("the leader's snapshot is refused: %w", err)
	}
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return err
	}
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head), bytes.NewReader(encoded), f))
	s.peers.ServeHTTP(w, r)
	return nil
}

// Check reads the etcd files in a stopped store's data folder, and returns what is wrong with them.
// It changes nothing.
func Check(data string) error {
	d := &Disk{dir: filepath.Join(data, "etcd"), log: zap.NewNop()}
	if !exists(d.dir) && exists(d.dir+".old") {
		d.dir += ".old"
	}
	_, _, err := d.Position()
	return err
}
