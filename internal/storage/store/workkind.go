package store

import "github.com/sliceproof/sliceproof/internal/base/service"

// A WorkKind is what every segment shows of an outcome's request, even once it has expired.
type WorkKind struct {
	_      struct{} `cbor:",toarray"`
	Tenant string
	Model  Digest
	Class  service.Class
}

// Kind returns that of the outcome's request.
func (o Outcome) Kind() WorkKind {
	return WorkKind{Tenant: o.Header.Key.Tenant, Model: o.Header.Model, Class: o.Class}
}

// OpenByKind sorts the keys of some open requests, and of those of some jobs that are open.
func OpenByKind(open []Request, all []JobStatus) (requests, jobs map[WorkKind][]Key) {
	requests, jobs = map[WorkKind][]Key{}, map[WorkKind][]Key{}
	for _, r := range open {
		kind := WorkKind{Tenant: r.Header.Key.Tenant, Model: r.Header.Model, Class: r.Class}
		requests[kind] = append(requests[kind], r.Header.Key)
	}
	for _, j := range all {
		if kind := (WorkKind{Tenant: j.Key.Tenant, Model: j.Model, Class: j.Class}); j.Open() {
			jobs[kind] = append(jobs[kind], j.Key)
		}
	}
	return requests, jobs
}
