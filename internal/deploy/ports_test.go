package deploy

import "testing"

func TestFreePortsAreNotThoseOfOutgoingConnections(t *testing.T) {
	for outgoing, want := range map[string][2]int{
		"32768\t60999\n": {10000, 32399},
		"16384\t32767\n": {10000, 16367},
		"1024\t20000\n":  {20016, 32399},
		"1024\t65535\n":  {10000, 32399},
		"":               {10000, 32399},
	} {
		quiet := quietBlocks(outgoing)
		if got := [2]int{quiet[0], quiet[len(quiet)-1] + blockSize - 1}; got != want {
			t.Errorf("beside %q the ports are %v, want %v", outgoing, got, want)
		}
	}
}
