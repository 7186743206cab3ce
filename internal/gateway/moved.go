package gateway

// A gateway has external storage in its configuration only once a move has been decided, and a move can't be taken back.
// The stores' seal keeps the other gateways from serving. But stores may lack it: a move with --accept-loss makes none, and
// empty disks can be restored from a backup. So each gateway that has moved tells the others, and one that has not then stops.

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/rpc"
)

// movedCall says that its caller is on external storage.
var movedCall = rpc.Method[struct{}, struct{}]{Path: "/gateway/moved", Callers: []cluster.Role{cluster.Gateway}, MaxRequest: 16}

const tellOfMoveEvery = 500 * time.Millisecond

var errLeftBehind = errors.New("the cluster has moved to external storage, so this gateway serves nothing: " +
	"finish the move, and restart it with the node.json that the move wrote")

// movedFile is there once a gateway knows of the move.
func movedFile(config *cluster.Config) string {
	return filepath.Join(config.Data, "moved-"+config.Cluster)
}

func noteMove(config *cluster.Config) error {
	if err := durable.MakeDir(config.Data); err != nil {
		return err
	}
	return durable.WriteFile(movedFile(config))
}

// mayServe reports false if the gateway has been left behind, or ctx ends before its disk has said whether it has.
func mayServe(ctx context.Context, config *cluster.Config, log *slog.Logger) bool {
	for first := true; config.External == nil; first = false {
		_, err := os.Stat(movedFile(config))
		if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			return err != nil
		}
		if first {
			log.Warn("waiting to start", "reason", err)
		}
		if !process.Sleep(ctx, 200*time.Millisecond) {
			return false
		}
	}
	return true
}

// hearOfMove answers movedCall, and passes other calls to next. It calls stop if the gateway has been left behind.
func hearOfMove(config *cluster.Config, stop context.CancelCauseFunc, next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	movedCall.Handle(mux, func(context.Context, pki.Identity, *struct{}) (_ *struct{}, err error) {
		if config.External == nil {
			err = noteMove(config)
			stop(errLeftBehind)
		}
		return &struct{}{}, err
	})
	return mux
}

// tellOfMove goes on until ctx ends, since any gateway may yet start from an old folder.
func (g *gateway) tellOfMove(ctx context.Context) {
	var telling sync.WaitGroup
	defer telling.Wait()
	for _, other := range g.others {
		telling.Go(func() {
			for ok := true; ok; ok = process.Sleep(ctx, tellOfMoveEvery) {
				soon, cancel := context.WithTimeout(ctx, 5*time.Second)
				movedCall.Call(soon, g.credentials, other, &struct{}{})
				cancel()
			}
		})
	}
}

// stayBehind keeps the gateway's ports closed, so that clients go to another. An exit would only have it started again.
func stayBehind(ctx context.Context, log *slog.Logger) error {
	if ctx.Err() == nil {
		log.Error(errLeftBehind.Error())
	}
	<-ctx.Done()
	return nil
}
