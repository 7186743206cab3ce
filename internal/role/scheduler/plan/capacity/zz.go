package capacity

func (f *Forecast) ZZTotal() float64 { return f.Pool.total }
func (f *Forecast) ZZLead() float64 { return f.lead }
