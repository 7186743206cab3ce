package store

// This file is the parts of a segment's body that the stores read: who has which kind of outcome. It needs no key.

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A list is the part of a body that stays when its outcomes have expired.
type list struct {
	Seed    Digest
	Kinds   []outcomeKind
	Runs    []outcomeRun
	Notices [][]byte `cbor:",omitempty"`
	Dense   []Digest `cbor:",omitempty"`
	// Costs has that of one outcome of each of the Kinds, or is empty if all are zero. Two kinds may differ only in their costs.
	Costs []time.Duration `cbor:",omitempty"`
}

// An outcomeKind is what many outcomes have in common.
type outcomeKind struct {
	_         struct{} `cbor:",toarray"`
	ModelName string
	Model     Digest
	Class     uint8
	Failure   string
}

// An outcomeRun is consecutive outcomes of one tenant and kind.
type outcomeRun struct {
	_      struct{} `cbor:",toarray"`
	Tenant string
	Kind   uint
	Leaves []byte
}

// runNames say what a run decides: either some lone requests, or some Lines of the one job in IDs.
type runNames struct {
	_            struct{} `cbor:",toarray"`
	IDs          []string
	Fingerprints []byte // of the lone requests, abridged
	Lines        []int
}

// tenants returns the owner of each section.
func (l *list) tenants() (tenants []string) {
	for _, run := range l.Runs {
		tenants = append(tenants, run.Tenant)
	}
	return slices.Compact(tenants)
}

func (s *Segment) parts() parts {
	l, names := s.list()
	ps := parts{{data: codec.Marshal(l)}, {data: codec.Marshal(names)}, {data: s.Payload}}
	if len(s.Filed) > 0 {
		ps[namesPart].data = append(ps[namesPart].data, codec.Marshal(s.Filed)...)
	}
	for _, section := range s.Sections {
		ps = append(ps, part{data: section})
	}
	for i, hash := range s.removed {
		ps[i] = part{hash[:], true}
	}
	return ps
}

func (s *Segment) list() (l list, names []runNames) {
	type pricedKind struct {
		outcomeKind
		cost time.Duration
	}
	type alike struct {
		kind pricedKind
		key  Key // with no ID, unless it is a job's
	}
	l = list{Seed: s.Seed, Notices: s.Notices, Dense: s.Dense}
	kinds, last := map[pricedKind]uint{}, alike{}
	for i, o := range s.Listed() {
		h := o.Header
		this := alike{pricedKind{outcomeKind{ModelName: h.ModelName, Model: h.Model, Class: uint8(o.Class), Failure: o.Failure}, o.Cost}, h.Key}
		if o.Line == 0 {
			this.key.ID = ""
		}
		if i == 0 || this != last || s.runStarts[i] {
			if _, known := kinds[this.kind]; !known {
				kinds[this.kind], l.Kinds, l.Costs = uint(len(l.Kinds)), append(l.Kinds, this.kind.outcomeKind), append(l.Costs, o.Cost)
			}
			l.Runs, names, last = append(l.Runs, outcomeRun{Tenant: h.Key.Tenant, Kind: kinds[this.kind]}), append(names, runNames{}), this
		}
		run, named := &l.Runs[len(l.Runs)-1], &names[len(names)-1]
		if o.Line == 0 || named.IDs == nil {
			named.IDs = append(named.IDs, h.Key.ID)
		}
		if o.Line > 0 {
			named.Lines = append(named.Lines, o.Line)
		} else {
			named.Fingerprints = append(named.Fingerprints, h.Fingerprint[:shownFingerprint]...)
		}
		run.Leaves = append(run.Leaves, o.Leaf[:]...)
	}
	if !slices.ContainsFunc(l.Costs, func(cost time.Duration) bool { return cost != 0 }) {
		l.Costs = nil
	}
	return l, names
}

// parseBody sets the fields that a body has, and as the segment's Outcomes all that are listed.
func (s *Segment) parseBody(data []byte) error {
	ps, err := splitBody(data)
	if err != nil {
		return err
	}
	for i, p := range ps {
		if p.removed {
			if s.removed == nil {
				s.removed = map[int]Digest{}
			}
			s.removed[i], ps[i].data = p.hash(), nil
		}
		if i >= firstSection {
			s.Sections = append(s.Sections, ps[i].data)
		}
	}
	var l list
	if err := codec.Unmarshal(ps[listPart].data, &l); err != nil {
		return err
	}
	names := make([]runNames, len(l.Runs))
	if !s.Expired() {
		filed, err := codec.UnmarshalFirst(ps[namesPart].data, &names)
		if err != nil || len(names) != len(l.Runs) || len(filed) > 0 && codec.Unmarshal(filed, &s.Filed) != nil {
			return errMalformedBody
		}
	}
	s.Seed, s.Notices, s.Dense, s.Payload = l.Seed, l.Notices, l.Dense, ps[payloadPart].data
	return s.parseRuns(&l, names)
}

func (s *Segment) parseRuns(l *list, names []runNames) error {
	const leafSize = len(Digest{})
	if len(l.Costs) == 0 {
		l.Costs = make([]time.Duration, len(l.Kinds))
	}
	count := len(l.Notices)
	for i, run := range l.Runs {
		n, named := len(run.Leaves)/leafSize, names[i]
		lone := len(named.Lines) == 0 && len(named.IDs) == n && len(named.Fingerprints) == n*shownFingerprint
		fits := lone || len(named.Lines) == n && len(named.IDs) == 1 || s.Expired()
		if count += n; !fits || n == 0 || run.Kind >= uint(min(len(l.Kinds), len(l.Costs))) || len(run.Leaves) != n*leafSize || count > MaxOutcomes {
			return errMalformedBody
		}
	}
	s.Outcomes = make([]Outcome, 0, count)
	if s.Expired() {
		s.runStarts = map[int]bool{}
	}
	for r, run := range l.Runs {
		if s.Expired() {
			s.runStarts[len(s.Outcomes)] = true
		}
		kind, named := l.Kinds[run.Kind], names[r]
		o := Outcome{Header: Header{Key: Key{Tenant: run.Tenant}, ModelName: kind.ModelName, Model: kind.Model}, Class: service.Class(kind.Class), Failure: kind.Failure}
		o.Cost = l.Costs[run.Kind]
		for i := range len(run.Leaves) / leafSize {
			if o.Leaf = Digest(run.Leaves[i*leafSize:]); len(named.Lines) > 0 {
				o.Header.Key.ID, o.Line = named.IDs[0], named.Lines[i]
			} else if len(named.IDs) > 0 {
				o.Header.Key.ID = named.IDs[i]
				copy(o.Header.Fingerprint[:shownFingerprint], named.Fingerprints[i*shownFingerprint:])
			}
			s.Outcomes = append(s.Outcomes, o)
		}
	}
	return nil
}

// Expired reports whether the segment has been thinned to its list. It then has no payload or section, and its outcomes have no IDs or lines.
func (s *Segment) Expired() bool {
	_, removed := s.removed[payloadPart]
	return removed
}
