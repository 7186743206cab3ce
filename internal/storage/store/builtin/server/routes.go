package server

import (
	"context"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

func (s *server) routes() http.Handler {
	// These show or change the latest state, so the store must have reached what the caller has seen.
	latest := http.NewServeMux()
	route(latest, s, builtin.AcceptCall, s.accept)
	route(latest, s, builtin.AcceptAgainCall, s.acceptAgain)
	route(latest, s, builtin.ReadCall, s.read)
	route(latest, s, builtin.FollowCall, s.follow)
	route(latest, s, builtin.BatchCall, s.updateBatch)
	route(latest, s, builtin.FinishCall, s.finish)
	route(latest, s, builtin.HeadCall, s.head)
	route(latest, s, builtin.NewsCall, s.news)
	route(latest, s, builtin.PositionsCall, s.positions)
	route(latest, s, builtin.UsageCall, s.usage)
	route(latest, s, builtin.LinkFileCall, s.linkFile)
	route(latest, s, builtin.CatalogCall, s.catalog)
	route(latest, s, builtin.LifeCall, s.changeLife)
	route(latest, s, builtin.TokensCall, s.tokens)
	route(latest, s, builtin.ElectCall, s.elect)
	route(latest, s, builtin.LeadCall, s.lead)
	route(latest, s, builtin.RollCall, s.callRoll)
	route(latest, s, builtin.BeginUploadCall, s.beginUpload)
	route(latest, s, builtin.PutPieceCall, s.putPiece)
	route(latest, s, builtin.DropUploadCall, s.dropUpload)
	route(latest, s, builtin.AcceptJobCall, s.acceptJob)
	route(latest, s, builtin.JobCall, s.job)
	route(latest, s, builtin.CancelJobCall, s.cancelJob)
	route(latest, s, builtin.ListJobsCall, s.listJobs)
	route(latest, s, builtin.EndedJobsCall, s.endedJobs)
	route(latest, s, builtin.LackingCall, s.lacking)
	route(latest, s, builtin.SalvageCall, s.salvage)
	route(latest, s, builtin.LackingPiecesCall, s.lackingPieces)
	route(latest, s, builtin.BuryCall, s.bury)
	route(latest, s, builtin.AdoptCall, s.adopt)
	route(latest, s, builtin.GiveUpJobsCall, s.giveUpJobs)
	route(latest, s, builtin.FormatCall, s.raiseFormat)
	route(latest, s, builtin.PutTwinCall, s.putTwin)
	route(latest, s, builtin.PurgeCall, s.purge)

	guarded := http.NewServeMux()
	guarded.Handle("/", s.unlessBehind(s.unlessUnmigrated(latest)))
	route(guarded, s, builtin.ConfirmCall, s.confirm)
	route(guarded, s, builtin.ArchivedCall, s.archived)
	route(guarded, s, builtin.WholeJobCall, s.wholeJob)
	route(guarded, s, builtin.SegmentCall, s.segment)
	route(guarded, s, builtin.SegmentAtHandCall, s.segmentAtHand)
	route(guarded, s, builtin.RemainsCall, s.remains)
	route(guarded, s, builtin.HeadingsCall, s.headings)
	route(guarded, s, builtin.PutBlobCall, s.putBlob)
	route(guarded, s, builtin.ListFileCall, s.listFile)
	route(guarded, s, builtin.GetBlobCall, s.getBlob)
	route(guarded, s, builtin.LostBlobsCall, s.syncer.LostBlobs)
	route(guarded, s, builtin.CachedCall, s.cached)
	route(guarded, s, builtin.KeyringCall, s.keyring)
	route(guarded, s, builtin.ExpiredCall, s.expired)

	route(guarded, s, copies.AheadCall, s.syncer.Ahead)
	route(guarded, s, copies.StageCall, s.syncer.Stage)
	route(guarded, s, copies.CommittedCall, s.syncer.Committed)
	route(guarded, s, copies.OfferCall, s.syncer.Offer)
	route(guarded, s, copies.ReadOfferCall, s.syncer.ReadOffer)
	route(guarded, s, copies.HoldCall, s.syncer.Hold)
	route(guarded, s, copies.StagePieceCall, s.syncer.StagePiece)
	route(guarded, s, copies.HoldPiecesCall, s.syncer.HoldPieces)
	route(guarded, s, member.DigestCall, s.member.Digest)
	route(guarded, s, member.PromiseCall, s.member.Promise)
	route(guarded, s, member.GuaranteeCall, s.member.Guarantee)
	guarded.HandleFunc("POST "+member.SnapshotPath, s.member.ServeSnapshot)

	// These are how a store finds out its incarnation and enters it, so they are answered in any.
	mux := http.NewServeMux()
	route(mux, s, builtin.HealthCall, s.health)
	route(mux, s, builtin.SpentCall, func(context.Context, builtin.None) (float64, error) { return telemetry.CoreSeconds(), nil })
	route(mux, s, peers.ReportCall, s.member.Report)
	route(mux, s, member.RecoveryCall, s.member.TakePart)
	route(mux, s, member.KnockCall, s.member.Admit)
	route(mux, s, member.RenewCall, s.member.Renew)
	route(mux, s, member.ReleaseCall, s.member.Release)
	route(mux, s, member.StuckCall, s.member.Stuck)
	route(mux, s, member.InventoryCall, s.member.Inventory)
	route(mux, s, copies.FetchCall, s.syncer.Fetch)
	route(mux, s, copies.FindCall, s.syncer.Find)
	route(mux, s, copies.ListedCall, s.syncer.Listed)
	route(mux, s, copies.SurvivorsCall, s.syncer.Survivors)
	mux.HandleFunc("POST "+member.RaftPath, s.member.ServeRaft) // which compares incarnations by itself
	mux.Handle("/", incarnation.Guard(guarded, s.peers.Standing, s.peers.Confirm))
	return mux
}

// callLimit bounds a call whose caller has vanished without closing it.
const callLimit = time.Minute

func route[Request, Reply any](
	mux *http.ServeMux, s *server, m rpc.Method[Request, Reply], h func(context.Context, Request) (Reply, error),
) {
	seconds, failures := s.metrics.seconds.WithLabelValues(m.Path), s.metrics.failures.WithLabelValues(m.Path)
	m.Handle(mux, func(ctx context.Context, caller pki.Identity, request *Request) (*Reply, error) {
		if err := s.syncer.Diverged(); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		start := time.Now()
		reply, err := h(ctx, *request)
		// Suppose that every store refused calls during an election. Each caller would go round the stores, and the new leader would get
		// every call from several of them, across regions, just when it has a backlog. So the first store keeps the call, and makes it again.
		if servesClients := caller.Role == cluster.Gateway || caller.Role == cluster.Scheduler; servesClients && s.member.Voter().OutlastElection(ctx, err) {
			reply, err = h(ctx, *request)
		}
		// This comes after h, which has caught up with the leader if its answer must be the latest.
		if caller.Role == cluster.Gateway && s.meta().Sealed {
			err = voter.ErrSealed
		}
		seconds.Observe(time.Since(start).Seconds())
		if err != nil {
			failures.Inc()
		}
		return &reply, err
	})
}

// query is a linearizable read of the state.
func query[T any](ctx context.Context, s *server, f func(*state.View) (T, error)) (T, error) {
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (none T, _ error) {
		if err := v.Sync(ctx); err != nil {
			return none, err
		}
		return voter.Read(v, f)
	})
}

func (s *server) propose(ctx context.Context, c state.Command) (state.Result, error) {
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (state.Result, error) {
		return v.Propose(ctx, c)
	})
}

// meta is that of this store's own state, which may be behind, and is zero while the store is not voting.
func (s *server) meta() state.Meta {
	if v := s.member.Voter(); v != nil {
		return v.Machine().Meta()
	}
	return state.Meta{}
}
