package prover

import (
	"context"
	"crypto"
	"errors"
	"log/slog"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// renewEvery is how often a replica enrols again. Its certificate expires with the gateway's issuer, so it must
// pick up that issuer's replacement.
const renewEvery = time.Hour

// An enrolment keeps a replica's certificate good.
type enrolment struct {
	credentials *rpc.Credentials
	log         *slog.Logger
	key         crypto.Signer
	// doubts gets a signal whenever the prover loses the scheduler. The cause may be that its authority was
	// retired, so it enrols again.
	doubts chan struct{}
}

func newEnrolment(credentials *rpc.Credentials, log *slog.Logger) *enrolment {
	return &enrolment{credentials, log, pki.NewKey(), make(chan struct{}, 1)}
}

// first waits for a gateway, and returns the replica's name. It does not retry a token that has been refused.
func (e *enrolment) first(ctx context.Context) (name string, err error) {
	e.retry(ctx, func() error {
		name, err = e.credentials.Enrol(ctx, e.key)
		if errors.Is(err, rpc.ErrEnrolmentToken) {
			err = rpc.ErrEnrolmentToken
			return nil
		}
		return err
	})
	return name, err
}

// renew enrols again from time to time, until ctx ends. Meanwhile the last certificate serves.
func (e *enrolment) renew(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.doubts:
		case <-time.After(renewEvery):
		}
		e.retry(ctx, func() error {
			_, err := e.credentials.Enrol(ctx, e.key)
			return err
		})
	}
}

func (e *enrolment) doubt() {
	select {
	case e.doubts <- struct{}{}:
	default:
	}
}

func (e *enrolment) retry(ctx context.Context, try func() error) {
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 5*time.Second) {
		err := try()
		if err == nil || !process.Sleep(ctx, pause) {
			return
		}
		e.log.Warn("could not enrol", "error", err)
	}
}
