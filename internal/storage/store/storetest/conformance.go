package storetest

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// A Connect returns a new client of one store, as another gateway would have.
type Connect func() store.Store

// Conformance checks an implementation against the guarantees of store.Store, with no faults.
// start makes an empty store that lasts as long as the test that it is given.
func Conformance(t *testing.T, start func(*testing.T) Connect) {
	for name, test := range map[string]func(context.Context, *testing.T, Connect){
		"the life of a request":                 lifeOfARequest,
		"races have one winner":                 racesHaveOneWinner,
		"several are accepted all or none":      severalAreAcceptedAllOrNone,
		"a refused switch stays refused":        aRefusedSwitchStaysRefused,
		"a refusal is final":                    aRefusalIsFinal,
		"only one rival is accepted":            onlyOneRivalIsAccepted,
		"no race divides a set":                 noRaceDividesASet,
		"the largest sets fit in a commit":      theLargestSetsFit,
		"an old ID stays decided":               anOldIDStaysDecided,
		"a follower hears of every change":      aFollowerHearsOfEveryChange,
		"segments form a chain in time's order": segmentsFormAChain,
		"only the active version is accepted":   onlyTheActiveVersionIsAccepted,
		"a canary binds only its tenants":       aCanaryBindsOnlyItsTenants,
		"only an unused version is retired":     onlyAnUnusedVersionIsRetired,
		"a retirement takes no later copy":      aRetirementTakesNoLaterCopy,
		"a late upload spoils no later copy":    anOvertakenUploadSpoilsNoLaterCopy,
		"an erased tenant keeps no version":     anErasedTenantKeepsNoVersionInUse,
		"a late switch undoes nothing":          aLateSwitchUndoesNothing,
		"an abandoned switch undoes nothing":    anAbandonedSwitchUndoesNothing,
		"files and cached values":               filesAndCachedValues,
		"a keyring has one successor":           aKeyringHasOneSuccessor,
		"a segment decides only what is open":   aSegmentDecidesOnlyWhatIsOpen,
		"segments stored at once decide once":   segmentsStoredAtOnceDecideEachRequestOnce,
		"headings find a period":                headingsFindAPeriod,
		"new segments are announced":            newSegmentsAreAnnounced,
		"an expiry frees IDs and jobs":          anExpiryFreesIDsAndJobs,
		"a given-up job expires":                aGivenUpJobExpires,
		"a lease tells of a loss":               aLeaseTellsOfALoss,
		"a filed job is as before":              aFiledJobIsAsBeforeUntilItExpires,
		"tokens only grow":                      tokensOnlyGrow,
		"a lease has every revocation":          aLeaseHasEveryRevocation,
		"a renewal reads no token again":        aRenewalReadsNoTokenAgain,
		"the life of a job":                     lifeOfAJob,
		"only a whole upload is accepted":       onlyAWholeUploadOfTheActiveVersionIsAccepted,
		"each line is decided once":             racingSchedulersDecideEachLineOnce,
		"a follower hears of jobs":              aFollowerHearsOfJobs,
		"open jobs are bounded, and listed":     openJobsAreBoundedAndListed,
		"outcomes are tallied":                  outcomesAreTalliedByTenantAndDay,
		"the election":                          election,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			connect := start(t)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute) // only so that a hang ends
			defer cancel()
			test(ctx, t, connect)
		})
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// Activate publishes a model whose card is label under the name "fraud", and switches to it.
func Activate(ctx context.Context, s store.Store, label string) store.Version {
	model := sha256.Sum256([]byte(label))
	check(s.PutFile(ctx, model, "card", []byte(label)))
	check(s.PutFile(ctx, model, store.ManifestFile, []byte(label)))
	check(modelfile.Put(ctx, s, model, nil, func(io.Writer) error { return nil }))
	check(s.Publish(ctx, "fraud", model))
	check(Switch(ctx, s, model))
	return must(s.Catalog(ctx)).Active["fraud"]
}

// Switch makes a published model the active version of "fraud", for some tenants or else for all.
func Switch(ctx context.Context, s store.Store, model store.Digest, tenants ...string) error {
	catalog, err := s.Catalog(ctx)
	if err != nil {
		return err
	}
	return s.Activate(ctx, store.Switch{Name: "fraud", Model: model, Tenants: tenants, After: catalog.Active.Last("fraud"), Nonce: rand.Text()})
}

// Request returns a request whose ID, fingerprint and codes follow from id.
func Request(id any, v store.Version) store.Request {
	key := store.Key{Tenant: "insurer-01", ID: fmt.Sprint("claim-", id)}
	fingerprint := sha256.Sum256([]byte(key.ID))
	header := store.Header{
		Key: key, ModelName: "fraud", Model: v.Model, InputCommitment: sha256.Sum256(fingerprint[:]), Fingerprint: fingerprint,
	}
	return store.Request{Header: header, Codes: []byte(key.ID), Accepted: time.Now()}
}

// Results returns a Finish with a result for each request.
func Results(payload string, requests ...store.Request) store.Finish {
	f := store.Finish{Payload: []byte(payload)}
	for _, r := range requests {
		f.Outcomes = append(f.Outcomes, store.Outcome{Header: r.Header})
	}
	return f
}

// Decides reports whether a segment has an outcome for just this request.
func Decides(s *store.Segment, r store.Request) bool {
	return slices.ContainsFunc(s.Outcomes, func(o store.Outcome) bool { return o.Header == r.Header.Abridged() })
}

// IsOf reports whether a status is this request's. That of a decided one shows only its key.
func IsOf(status store.Status, r store.Request) bool {
	return status.Header == r.Header || status.State == store.Decided && status.Header.Key == r.Header.Key
}
