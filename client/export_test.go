package client

import "time"

// StillNew keeps a new ticket from growing too old to share a wait, however slow the machine.
func StillNew(t Ticket) Ticket {
	t.said = t.said.Add(time.Hour)
	return t
}
