package admin

import (
	"context"
	"fmt"
	"strings"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// CheckReplaceable refuses to replace a store if that would leave most stores with a successor that has not joined the others.
// Their old machines may only be cut off. They would then have a quorum of their own, and never hear that they were replaced.
func CheckReplaceable(ctx context.Context, admin *cluster.Config, name string) error {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	var lost []string
	for _, peer := range admin.Stores {
		if peer.Name == name || peer.Generation > 0 && !hasJoined(ctx, credentials, peer) {
			lost = append(lost, peer.Name)
		}
	}
	if len(lost) <= recovery.Minority(len(admin.Stores)) {
		return nil
	}
	return fmt.Errorf("that would replace most of the stores, or half, at once (%s), and their old machines could go on serving. "+
		"Start any earlier successor, and let it join. If most stores are lost, restore a backup into a new cluster: "+
		"see docs/guides/recovery.md", strings.Join(lost, ", "))
}

func hasJoined(ctx context.Context, credentials *rpc.Credentials, peer cluster.Peer) bool {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	report, err := peers.ReportCall.Call(ctx, credentials, peer, &builtin.None{})
	return err == nil && report.Incarnation.Begun()
}
