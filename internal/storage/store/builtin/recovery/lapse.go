package recovery

import "time"

// The failure. A and B have a Pact that shuts C out, and B is a guarantor. B's machine is then lost for good, and C returns. A and C are a
// majority, but A has promised B to ignore C, and B can never release A. So a promise is a lease, which lapses after a fixed duration:
//
//  1. A guarantor keeps asking the other stores of its pact for a Renewal, and does so again at Confirm.
//  2. A store is free of a promise whose holder has not asked for a whole duration.
//  3. Suppose that B was only paused. A may meanwhile have committed entries with C, so B must not vouch for a recovery without C. So if a store
//     has dropped its promise, and over five sixths of the duration have passed since its last renewal, the guarantor calls Release. The
//     guarantor measures that time by its own clock and by that store's, since the clock of a paused machine may stop too.

// A Renewal says that no promise to the caller will lapse within the promise's duration.
type Renewal struct {
	// Nonce names the store's promise, as Pact.Promise returned it. It is zero if the store is in no pact.
	Nonce Nonce
	// Clock is the store's wall clock, in nanoseconds since 1970.
	Clock int64
	// ForGood says that no promise will lapse at all, until one duration after the caller's next Confirm.
	ForGood bool
}

// Renewals has the last Renewal that a guarantor got from each store, and when the guarantor asked for it, by its monotonic clock.
// The zero value has no renewals.
type Renewals [MaxStores]struct {
	Renewal
	asked time.Time
}

// Reset forgets the renewals, and has Add ignore the calls that are under way.
func (r *Renewals) Reset(now time.Time) {
	for i := range r {
		r[i].Renewal, r[i].asked = Renewal{}, now
	}
}

// Add takes the answer to a call that lasted from asked until now. It reports whether a promise may have lapsed since the last renewal.
func (r *Renewals) Add(store int, next Renewal, asked, now time.Time, duration time.Duration) (lapsed bool) {
	last, limit := r[store], duration*5/6
	if asked.Before(last.asked) {
		return false
	}
	next.ForGood = next.ForGood || last.ForGood
	r[store].Renewal, r[store].asked = next, asked
	stillKept := next.Nonce != 0 && next.Nonce == last.Nonce
	if last.asked.IsZero() || last.ForGood || stillKept {
		return false
	}
	lateByOwnClock := now.Sub(last.asked) > limit
	lateByStoresClock := last.Clock != 0 && time.Duration(next.Clock-last.Clock).Abs() > limit
	return lateByOwnClock || lateByStoresClock
}

// ForGood reports whether a store's promise needs no renewal.
func (r *Renewals) ForGood(store int) bool { return r[store].ForGood }

// Confirmed says that a recovery may now start the other stores, whose promises can lapse from then on.
func (r *Renewals) Confirmed(now time.Time) {
	for i := range r {
		if last := &r[i]; last.ForGood {
			if last.Clock != 0 {
				last.Clock += int64(now.Sub(last.asked))
			}
			last.ForGood, last.asked = false, now
		}
	}
}
