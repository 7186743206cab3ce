package relay

// These tests hold the relay to ending every record, and to blaming a record only for its own fault.

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestEachFaultIsLaidOnItsOwner(t *testing.T) {
	t.Parallel()
	s := open(t, startBroker(t), "--stores 1", 50)
	for name, test := range map[string]func(*testing.T){
		"TheFirstRecordGetsAnID": s.repeatedIDs, "TheTopicsLimitsHold": s.limits, "AProxyBlamesNoClaim": s.proxy, "ABacklogIsWrittenInParts": s.backlog,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t) })
	}
}

// record has one of the shop's claims, under an ID.
func (s *shop) record(topic, id string, claim int, headers ...kgo.RecordHeader) *kgo.Record {
	request := *s.claims[claim%len(s.claims)]
	request.ID = id
	return &kgo.Record{Topic: topic, Key: []byte(id), Value: e2e.Must(json.Marshal(&request)), Headers: headers}
}

func (s *shop) produce(t *testing.T, records ...*kgo.Record) {
	e2e.Check(t, s.client(t, kgo.ProducerBatchMaxBytes(4<<20)).ProduceSync(t.Context(), records...).FirstErr())
}

func (s *shop) repeatedIDs(t *testing.T) {
	const pairs = 100
	s.create(t, "twice", "twice-dead", "twice-out")
	var records []*kgo.Record
	for i := range pairs {
		for j, turn := range []string{"first", "later"} {
			records = append(records, s.record("twice", fmt.Sprint("twice.", i), i+j, kgo.RecordHeader{Key: "turn", Value: []byte(turn)}))
		}
	}
	s.produce(t, records...)
	relay, out, dead := s.relay(t, s.flags("twice"), "--to twice-out"), s.reader(t, "twice-out"), s.reader(t, "twice-dead")
	e2e.Eventually(t, func() bool { return out.count(t)+dead.count(t) >= 2*pairs })
	stop(t, relay)
	for _, result := range out.records {
		if header(result, "turn") != "first" {
			t.Errorf("the later record has taken the ID %s", result.Key)
		}
	}
	if len(out.records) != pairs {
		t.Errorf("%d IDs have %d results", pairs, len(out.records))
	}
}

// limits has a topic of results that first takes no receipt, and then takes 1.5 MB. The dead letters are compacted, and take little.
func (s *shop) limits(t *testing.T) {
	s.createWith(t, map[string]*string{"max.message.bytes": new("4000000")}, "large")
	s.createWith(t, map[string]*string{"max.message.bytes": new("20000")}, "large-out")
	s.createWith(t, map[string]*string{"max.message.bytes": new("100000"), "cleanup.policy": new("compact")}, "large-dead")
	noise := func(size int) []byte { return e2e.Must(io.ReadAll(io.LimitReader(rand.Reader, int64(size)))) }
	s.produce(t,
		s.record("large", "large.fits", 0, kgo.RecordHeader{Key: "scan", Value: noise(1_100_000)}),
		s.record("large", "large.too-long", 1, kgo.RecordHeader{Key: "scan", Value: noise(2_000_000)}),
		&kgo.Record{Topic: "large", Value: noise(200_000)},
		&kgo.Record{Topic: "large", Value: []byte("no key")})
	flags := s.flags("large") + " --to large-out --receipts"
	s.Refused(t, "raise that topic's max.message.bytes", flags, "--brokers", s.addr, "--model", s.model)
	out, dead := s.reader(t, "large-out"), s.reader(t, "large-dead")
	for _, altered := range e2e.Must(s.admin(t).AlterTopicConfigs(t.Context(), []kadm.AlterConfig{{Name: "max.message.bytes", Value: new("1500000")}}, "large-out")) {
		e2e.Check(t, altered.Err)
	}
	relay := s.relay(t, flags)
	e2e.Eventually(t, func() bool { return out.count(t)+dead.count(t) >= 4 })
	stop(t, relay)
	if len(out.records) != 1 || len(header(out.records[0], "scan")) != 1_100_000 {
		t.Errorf("there are %d results, or the header is missing", len(out.records))
	}
	for _, letter := range dead.records {
		if letter.Value == nil || !strings.HasPrefix(string(letter.Key), "large/") {
			t.Errorf("a dead letter has the key %q, and the value %.100q", letter.Key, letter.Value)
		}
	}
}

// proxy refuses every call that has a body, as a firewall's wrong rule does.
func (s *shop) proxy(t *testing.T) {
	s.create(t, "proxy", "proxy-dead", "proxy-out")
	s.send(t, "proxy", 0, 4)
	gateway := httputil.NewSingleHostReverseProxy(e2e.Must(url.Parse(s.Layout.Gateways[0])))
	for _, status := range []int{400, 409, 413} {
		proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				gateway.ServeHTTP(w, r)
			} else {
				http.Error(w, "<html>Refused</html>", status)
			}
		}))
		proxy.Config.Protocols = new(http.Protocols)
		proxy.Config.Protocols.SetUnencryptedHTTP2(true)
		proxy.Start()
		defer proxy.Close()
		s.Refused(t, "a proxy before", "relay --from proxy --group proxy --dead-letters proxy-dead --to proxy-out --name fraud --salt-key salt.key --tenant insurer-01",
			"--brokers", s.addr, "--model", s.model, "--gateway", proxy.URL, "--token", s.Layout.Tenants["insurer-01"])
	}
	relay, out := s.relay(t, s.flags("proxy"), "--to proxy-out"), s.reader(t, "proxy-out")
	e2e.Eventually(t, func() bool { return out.count(t) == 4 })
	if stop(t, relay); s.reader(t, "proxy-dead").count(t) != 0 {
		t.Error("there are dead letters")
	}
}

// backlog has about 60 MB of receipts. Each transaction leaves one control record in each partition that it wrote to.
func (s *shop) backlog(t *testing.T) {
	const claims = 300
	s.create(t, "backlog", "backlog-dead", "backlog-out")
	var records []*kgo.Record
	for i := range claims {
		records = append(records, s.record("backlog", fmt.Sprint("backlog.", i), i))
		records[i].Key = []byte("one partition")
	}
	s.produce(t, records...)
	relay, out := s.relay(t, s.flags("backlog"), "--to backlog-out --receipts"), s.reader(t, "backlog-out")
	e2e.Eventually(t, func() bool { return out.count(t) >= claims })
	stop(t, relay)
	first := 0
	for i, record := range out.records {
		var result receipt.Result
		if e2e.Check(t, json.Unmarshal(record.Value, &result)); result.ID != fmt.Sprint("backlog.", i) {
			t.Fatalf("result %d is of %s", i, result.ID)
		}
		if record.Offset == int64(i) {
			first += len(record.Value)
		}
	}
	if first > 32<<20 {
		t.Errorf("the first transaction has %d bytes", first)
	}
}
