package recovery

import "time"

// A promise lapses, so that the stores which are left can take the absent ones back after a guarantor is lost. It lapses only after
// its holder has given it up, so to the rest of a Pact a lapse is the same as a Release:
//
//  1. A guarantor keeps asking the other stores of its pact for a Renewal.
//  2. A store is free of a promise whose holder has not asked for a whole term.
//  3. A guarantor releases all once two renewals by one store are further apart than five sixths of a term. It judges that by its
//     own clock and by that store's, since the clock of a machine that is paused may stop too.

// A Renewal says that no promise to the caller will lapse within a term.
type Renewal struct {
	// Clock is the store's wall clock, in nanoseconds since 1970.
	Clock int64
	// ForGood says that none will lapse at all, until a term after the caller's next Confirm.
	ForGood bool
}

// Renewals are the last that a guarantor has had. The times are those of its monotonic clock.
type Renewals struct {
	from  Set
	limit time.Duration
	asked [MaxStores]time.Time
	last  [MaxStores]Renewal
}

// ExpectRenewals returns those of some stores that are about to be asked.
func ExpectRenewals(from Set, term time.Duration, now time.Time) Renewals {
	r := Renewals{from: from, limit: term * 5 / 6}
	for i := range r.asked {
		r.asked[i] = now
	}
	return r
}

// Overdue reports whether some promise may be about to lapse.
func (r *Renewals) Overdue(now time.Time) bool {
	for i, asked := range r.asked {
		if r.from.Has(i) && !r.last[i].ForGood && now.Sub(asked) > r.limit {
			return true
		}
	}
	return false
}

// ForGood reports whether a store's promise needs no renewal.
func (r *Renewals) ForGood(store int) bool { return r.last[store].ForGood }

// Add takes the answer to a call that began at asked. It reports whether that is overdue by the store's own clock.
// Call Overdue first.
func (r *Renewals) Add(store int, asked time.Time, next Renewal) (overdue bool) {
	if asked.Before(r.asked[store]) {
		return false
	}
	last := r.last[store]
	next.ForGood = next.ForGood || last.ForGood
	r.asked[store], r.last[store] = asked, next
	gap := time.Duration(next.Clock - last.Clock)
	return !last.ForGood && last.Clock != 0 && (gap < 0 || gap > r.limit)
}

// Confirmed says that a round may now start the other stores, whose terms then begin.
func (r *Renewals) Confirmed(now time.Time) {
	for i := range r.last {
		if last := &r.last[i]; last.ForGood {
			if last.Clock != 0 {
				last.Clock += int64(now.Sub(r.asked[i]))
			}
			last.ForGood = false
		}
		r.asked[i] = now
	}
}
