package command

// An Outbox holds the commands that the driver has yet to take. The zero value is empty.
type Outbox struct {
	commands  []Command
	revisions map[string]uint64
}

// Emit adds a command.
func (o *Outbox) Emit(c Command) { o.commands = append(o.commands, c) }

// Wake says that a prover's orders have changed.
func (o *Outbox) Wake(prover string) {
	if o.revisions == nil {
		o.revisions = map[string]uint64{}
	}
	o.revisions[prover]++
	o.Emit(Wake{prover})
}

// Revision counts the changes to a prover's orders.
func (o *Outbox) Revision(prover string) uint64 { return o.revisions[prover] }

// Forget drops a prover's revision.
func (o *Outbox) Forget(prover string) { delete(o.revisions, prover) }

// Take returns the commands in the order in which they were emitted, and forgets them.
func (o *Outbox) Take() []Command {
	commands := o.commands
	o.commands = nil
	return commands
}
