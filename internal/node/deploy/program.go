package deploy

import "os"

// UseThisProgram has the nodes on loopback started with this release, which an upgrade may have put in another place.
// Where the program is on other hosts is the operator's to say.
func UseThisProgram(dir string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	program, err := os.Stat(self)
	if err != nil {
		return err
	}
	return Edit(dir, func(l *Layout) error {
		for _, n := range l.Nodes {
			if named, _ := os.Stat(n.Argv[0]); n.OnLoopback() && !os.SameFile(named, program) {
				n.Argv[0] = self
			}
		}
		return nil
	})
}
