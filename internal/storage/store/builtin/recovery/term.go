package recovery

import "time"

// A promise lapses, so that the stores which are left can take the absent ones back after a guarantor is lost. Its holder then never
// vouches for a recovery, so to the rest of a Pact a lapse is the same as a Release:
//
//  1. A guarantor keeps asking the other stores of its pact for a Renewal, and does so again at Confirm.
//  2. A store is free of a promise whose holder has not asked for a whole term.
//  3. A guarantor releases all if a store has ceased to keep its promise between two renewals that are further apart than five sixths
//     of a term. It judges that by its own clock and by that store's, since the clock of a machine that is paused may stop too.

// A Renewal says that no promise to the caller will lapse within a term.
type Renewal struct {
	// Nonce is as Promise returns it, or zero if the store is in no pact.
	Nonce Nonce
	// Clock is the store's wall clock, in nanoseconds since 1970.
	Clock int64
	// ForGood says that none will lapse at all, until a term after the caller's next Confirm.
	ForGood bool
}

// Renewals are the last that a guarantor has had from each store. The times are those of its monotonic clock. The zero value is none.
type Renewals [MaxStores]struct {
	Renewal
	asked time.Time
}

// Reset forgets them, and has Add pass over the calls that are under way.
func (r *Renewals) Reset(now time.Time) {
	for i := range r {
		r[i].Renewal, r[i].asked = Renewal{}, now
	}
}

// Add takes the answer to a call that lasted from asked until now. It reports whether a promise may have lapsed since the one before.
func (r *Renewals) Add(store int, next Renewal, asked, now time.Time, term time.Duration) (lapsed bool) {
	last, limit := r[store], term*5/6
	if asked.Before(last.asked) {
		return false
	}
	next.ForGood = next.ForGood || last.ForGood
	r[store].Renewal, r[store].asked = next, asked
	if last.asked.IsZero() || last.ForGood || next.Nonce != 0 && next.Nonce == last.Nonce {
		return false
	}
	return now.Sub(last.asked) > limit || last.Clock != 0 && time.Duration(next.Clock-last.Clock).Abs() > limit
}

// ForGood reports whether a store's promise needs no renewal.
func (r *Renewals) ForGood(store int) bool { return r[store].ForGood }

// Confirmed says that a recovery may now start the other stores, whose terms then begin.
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
