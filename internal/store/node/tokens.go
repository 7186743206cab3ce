package node

import (
	"context"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

func (n *node) tokens(ctx context.Context, changes store.Tokens) (store.Tokens, error) {
	var ops []etcd.Op
	for hash, tenant := range changes.Issued {
		ops = append(ops, etcd.OpPut(issuedPrefix+hash, tenant))
	}
	for hash := range changes.Revoked {
		ops = append(ops, etcd.OpPut(revokedPrefix+hash, ""))
	}
	ops = append(ops, etcd.OpGet(issuedPrefix, etcd.WithPrefix()), etcd.OpGet(revokedPrefix, etcd.WithPrefix()))
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (store.Tokens, error) {
		all := store.Tokens{Issued: map[string]string{}, Revoked: map[string]bool{}}
		reply, err := s.Txn(ctx).Then(ops...).Commit()
		if err != nil {
			return all, err
		}
		for _, kv := range found(reply.Responses[len(ops)-2]) {
			all.Issued[strings.TrimPrefix(string(kv.Key), issuedPrefix)] = string(kv.Value)
		}
		for _, kv := range found(reply.Responses[len(ops)-1]) {
			all.Revoked[strings.TrimPrefix(string(kv.Key), revokedPrefix)] = true
		}
		return all, nil
	})
}
