package deploy

import (
	"fmt"
	"net"
	"testing"
)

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

// A cluster outlives the process that claimed its ports, and a node that is down must find its own port free.
func TestABlockThatAClusterUsesIsNotClaimedAgain(t *testing.T) {
	first := must(claimBlock(blocks()))
	node := must(net.Listen("tcp", fmt.Sprint("127.0.0.1:", first+5)))
	defer node.Close()
	if claim, _ := claims.LoadAndDelete(first); claim.(net.Listener).Close() != nil {
		t.Fatal("the claim could not be given up")
	}
	if _, err := claimBlock([]int{first}); err == nil {
		t.Error("the block was claimed beside a running node")
	}
}
