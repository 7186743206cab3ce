package replica

import (
	"bytes"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// Contents are the keys in a database that no member has open.
type Contents struct {
	Keys     map[string]*mvccpb.KeyValue
	Revision int64  // of the latest change
	Applied  uint64 // the last entry of the log that it reflects
}

// ReadDatabase verifies and reads a database. It keeps only the values of the keys that wanted selects.
func ReadDatabase(path string, wanted func(key string) bool) (Contents, error) {
	f, err := os.Open(path)
	if err != nil {
		return Contents{}, err
	}
	defer f.Close()
	s, _, err := verify(f)
	if err != nil {
		return Contents{}, err
	}
	c := Contents{Keys: map[string]*mvccpb.KeyValue{}, Applied: s.Applied.Index}
	err = walkDatabase(f, func(bucket, revision, record []byte) error {
		if !bytes.Equal(bucket, schema.Key.Name()) {
			return nil
		}
		kv := &mvccpb.KeyValue{}
		if err := proto.Unmarshal(record, kv); err != nil {
			return err
		}
		key := string(kv.Key)
		if !wanted(key) {
			kv.Value = nil
		}
		c.Keys[key], c.Revision = kv, mvcc.BytesToRev(revision).Main
		if mvcc.IsTombstone(revision) {
			delete(c.Keys, key)
		}
		return nil
	})
	return c, err
}

// ReadStopped returns the keys in a stopped store's data folder, without their values, and the keys that may be put
// by the entries beyond after which it has not yet applied. A folder with no etcd files has none.
func ReadStopped(data string, after uint64) (c Contents, pending []string, err error) {
	d := &Disk{dir: filepath.Join(data, "etcd"), log: zap.NewNop()}
	if !exists(d.dir) {
		return c, nil, nil
	}
	defer classify(&err)
	if c, err = ReadDatabase(datadir.ToBackendFileName(d.dir), func(string) bool { return false }); err != nil {
		return c, nil, err
	}
	_, _, entries, err := d.readEntries()
	for _, e := range entries {
		var request etcdserverpb.InternalRaftRequest
		if e.GetIndex() > max(c.Applied, after) && proto.Unmarshal(e.Data, &request) == nil {
			pending = appendPuts(pending, request.Put, request.Txn)
		}
	}
	return c, pending, err
}

func appendPuts(keys []string, put *etcdserverpb.PutRequest, txn *etcdserverpb.TxnRequest) []string {
	if put != nil {
		keys = append(keys, string(put.Key))
	}
	for _, op := range txn.GetSuccess() {
		keys = appendPuts(keys, op.GetRequestPut(), op.GetRequestTxn())
	}
	return keys
}
