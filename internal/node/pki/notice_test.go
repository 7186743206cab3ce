package pki

import (
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
)

func TestANoticeCountsOnlyAsItWasSigned(t *testing.T) {
	const ours, theirs = NoticeSecret("ours"), NoticeSecret("theirs")
	store := cluster.Peer{Name: "store-1", Addr: "host:1", Generation: 7}
	node := &Keys{Trusted: Roots{{}}, NoticeKeys: NoticeKeys{NoticeKey: ours.Key()}}
	store.Signature = NoticeSecrets{NoticeSecret: ours}.SignSuccessor(node.Trusted, store)
	retirement := ours.Retire("abc")
	if len(Retirements{}.With(node.NoticeKeys, []string{retirement})) != 1 || !node.SignedSuccessor(store) {
		t.Fatal("an honest notice is refused")
	}
	padding := strings.Repeat("\n", 1<<20) // which base64 skips
	for name, notice := range map[string]string{
		"another cluster's": theirs.Retire("abc"),
		"another key's":     "abd" + strings.TrimPrefix(retirement, "abc"),
		"a replacement's":   "abc " + store.Signature,
		"a padded":          retirement + padding,
	} {
		if len(Retirements{}.With(node.NoticeKeys, []string{notice})) > 0 {
			t.Errorf("%s signature retires a key", name)
		}
	}
	for name, change := range map[string]func(*cluster.Peer){
		"another cluster's signature": func(p *cluster.Peer) {
			p.Signature = NoticeSecrets{NoticeSecret: theirs}.SignSuccessor(node.Trusted, *p)
		},
		"another name":       func(p *cluster.Peer) { p.Name = "store-2" },
		"another address":    func(p *cluster.Peer) { p.Addr = "thief:1" },
		"a later generation": func(p *cluster.Peer) { p.Generation++ },
		"padding":            func(p *cluster.Peer) { p.Signature += padding },
	} {
		forged := store
		if change(&forged); node.SignedSuccessor(forged) {
			t.Errorf("a replacement with %s is taken", name)
		}
	}
}
