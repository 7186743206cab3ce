package capacity

// storingPerRow is the seconds that each row adds to storing a batch.
const storingPerRow = 30e-6

// Storing is the seconds for which storing a batch holds up the next.
func (m *Meter) Storing(rows int) float64 { return m.record.Storing + storingPerRow*float64(rows) }

// Stored learns how long a batch held up the next. One outage of the stores must not seem to be their speed.
func (m *Meter) Stored(rows int, seconds float64) {
	seconds = min(max(0, seconds-storingPerRow*float64(rows)), 2*m.record.Storing+1)
	m.record.Storing += (seconds - m.record.Storing) / 4
}

// SetSealers says how many seals can be made at once.
func (m *Meter) SetSealers(slots float64) { m.sealers = slots }

// Sealers is what SetSealers last said.
func (m *Meter) Sealers() float64 { return m.sealers }

// Sealing is the seconds that one seal takes.
func (m *Meter) Sealing() float64 { return m.record.Sealing }

// SealEvery is the seconds for which a seal holds up the next. With no sealer it is that of one, which may soon be back.
func (m *Meter) SealEvery() float64 { return m.record.Sealing / max(m.sealers, 1) }

// Sealed learns how long a seal took. One stall must not seem to be the sealers' speed.
func (m *Meter) Sealed(seconds float64) {
	if m.record.Sealing == 0 {
		m.record.Sealing = min(seconds, 2)
	}
	m.record.Sealing += (min(seconds, 2*m.record.Sealing+1) - m.record.Sealing) / 4
}
