package gateway

// A gateway has external storage in its configuration only once a move has been decided, and a move can't be taken back.
// The stores' seal keeps the other gateways from serving. But stores may lack it: a move with --accept-loss makes none, and
// empty disks can be restored from a backup. So each gateway that has moved tells the others, and one that has not then stops.

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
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

func isLeftBehind(config *cluster.Config) bool {
	_, err := os.Stat(movedFile(config))
	return config.External == nil && err == nil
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
	log.Error(errLeftBehind.Error())
	<-ctx.Done()
	return nil
}
