// Package relay runs sliceproof relay between a real broker of Kafka and a real cluster.
package relay

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
	"github.com/sliceproof/sliceproof/test/seeded"
)

var rate = flag.Int("rate", 0, "claims a second for TestRate, which judges no time; by default, that does not run")

const secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"

func TestMain(m *testing.M) { e2e.Main(m) }

// A shop is a tenant's broker and a cluster, with one model.
type shop struct {
	*e2e.Network
	*broker
	model  receipt.Digest
	claims []*receipt.Request
	kafka  *kgo.Client
}

func open(t *testing.T, b *broker, storage string, claims int) *shop {
	s := &shop{broker: b, Network: e2e.StartNetworkOn(t, storage), kafka: b.client(t, kgo.ProducerBatchMaxBytes(1<<20))}
	s.Run(t, 0, nil, "model generate m.onnx --layers 2 --width 16 --requests claims.jsonl --count", claims)
	var published struct{ Commitment receipt.Digest }
	s.Run(t, 0, &published, "model publish m.onnx --name fraud --activate --dir cluster")
	s.model = published.Commitment
	for line := range bytes.Lines(s.Read("claims.jsonl")) {
		s.claims = append(s.claims, e2e.Must(receipt.ParseRequest(line)))
	}
	e2e.Check(t, os.WriteFile(s.Path("salt.key"), []byte(strings.Repeat("5a", 32)+"\n"), 0o600))
	return s
}

// flags are those of a relay whose topics begin with a name.
func (s *shop) flags(name string) string {
	return fmt.Sprintf("relay --from %s --group %[1]s --dead-letters %[1]s-dead --name fraud --tenant insurer-01 --dir cluster --salt-key salt.key", name)
}

func (s *shop) relay(t *testing.T, flags ...any) *exec.Cmd {
	cmd := s.start(t, flags...)
	t.Cleanup(func() { cmd.Wait() })
	return cmd
}

// start is relay, for a caller that waits for the process.
func (s *shop) start(t *testing.T, flags ...any) *exec.Cmd {
	cmd := s.Command(t.Context(), append(flags, "--model", s.model)...)
	cmd.Env = append(cmd.Env, "SLICEPROOF_BROKERS="+s.addr, "SLICEPROOF_WEBHOOK_SECRET="+secret, "SLICEPROOF_KAFKA_USER=relay", "SLICEPROOF_KAFKA_PASSWORD=secret")
	cmd.Stderr = t.Output()
	e2e.Check(t, cmd.Start())
	return cmd
}

func stop(t *testing.T, relay *exec.Cmd) {
	e2e.Check(t, relay.Process.Signal(syscall.SIGTERM))
	e2e.Check(t, relay.Wait())
}

// send gives each claim its number as its key. Every other one has no ID.
func (s *shop) send(t *testing.T, topic string, from, to int) {
	var records []*kgo.Record
	for i := from; i < to; i++ {
		claim := *s.claims[i%len(s.claims)]
		if claim.ID = ""; i%2 == 0 {
			claim.ID = fmt.Sprint(topic, ".", i)
		}
		records = append(records, &kgo.Record{Topic: topic, Key: fmt.Append(nil, i), Value: e2e.Must(json.Marshal(&claim))})
	}
	e2e.Check(t, s.kafka.ProduceSync(t.Context(), records...).FirstErr())
}

func (s *shop) results(t *testing.T) (results int) {
	for _, row := range s.Usage(t) {
		results += int(row.Done + row.Failed)
	}
	return results
}

func TestOnTheBuiltInStores(t *testing.T) {
	t.Parallel()
	s := open(t, startBroker(t), "--stores 3", 50)
	t.Run("KillsLoseNothingAndRepeatNothing", s.kills)
	t.Run("BadRecords", s.badRecords)
	t.Run("Refusals", s.refusals)
	t.Run("TwoModelsScoreOneTopic", s.twoModels)
}

func TestOnPostgreSQL(t *testing.T) {
	t.Parallel()
	s := open(t, startBroker(t), e2e.StartStorage(t).Flags(t, "relay"), 50)
	t.Run("Webhook", s.webhook)
}

// kills has two relays share a topic, and kills one of them, or the broker, while claims are on their way.
func (s *shop) kills(t *testing.T) {
	const rounds, each = 6, 100
	s.create(t, "kills", "kills-dead", "kills-out")
	random, flags := seeded.New(t, "kills"), s.flags("kills")+" --to kills-out"
	out, dead := s.reader(t, "kills-out"), s.reader(t, "kills-dead")
	relays := []*exec.Cmd{s.relay(t, flags), s.relay(t, flags)}
	for round := range rounds {
		s.send(t, "kills", round*each, (round+1)*each)
		if round == 0 {
			e2e.Eventually(t, func() bool { return out.count(t) > 0 })
		}
		time.Sleep(time.Duration(random.IntN(5000)) * time.Millisecond)
		if round == rounds/2 {
			s.broker.kill()
			s.broker.start(t)
			continue
		}
		relays[round%2].Process.Kill()
		relays[round%2] = s.relay(t, flags)
	}
	e2e.Eventually(t, func() bool { return out.count(t) >= rounds*each })
	stop(t, relays[0])
	stop(t, relays[1])
	if out.count(t) != rounds*each || dead.count(t) != 0 {
		t.Errorf("%d claims have %d results and %d dead letters", rounds*each, len(out.records), len(dead.records))
	}
	seen, outputs := map[string]bool{}, map[int]string{}
	for _, record := range out.records {
		var number int
		var result receipt.Result
		fmt.Sscan(string(record.Key), &number)
		e2e.Check(t, json.Unmarshal(record.Value, &result))
		got, claim := fmt.Sprint(result.Outputs), number%len(s.claims)
		if seen[string(record.Key)] || result.Model != s.model || number%2 == 0 && result.ID != fmt.Sprint("kills.", number) || outputs[claim] != "" && outputs[claim] != got {
			t.Errorf("claim %d has %s", number, record.Value)
		}
		seen[string(record.Key)], outputs[claim] = true, got
	}
	e2e.Eventually(t, func() bool { return s.results(t) >= rounds*each })
	if scored := s.results(t); scored != rounds*each {
		t.Errorf("the cluster scored %d claims", scored)
	}
}

// badRecords also goes through the broker's secure address, and checks a receipt.
func (s *shop) badRecords(t *testing.T) {
	s.create(t, "bad", "bad-dead", "bad-out")
	with := func(change func(*receipt.Request)) string {
		claim := *s.claims[0]
		claim.ID = ""
		change(&claim)
		return string(e2e.Must(json.Marshal(&claim)))
	}
	causes := map[string]string{ // by the record's value
		"":                            "JSON",
		"\x00\x01":                    "JSON",
		`{"inputs":[],"sallt":"a"}`:   "sallt",
		strings.Repeat("x", 1000_000): "JSON",
		with(func(r *receipt.Request) { r.Model = "pricing" }):                                           `"pricing"`,
		with(func(r *receipt.Request) { r.Commitments = []receipt.Digest{s.model} }):                     "commitments",
		with(func(r *receipt.Request) { r.ID, r.Salt = "kills.0", make([]byte, 32) }):                    "kills.0",
		with(func(r *receipt.Request) { r.Inputs = slices.Clone(r.Inputs); r.Inputs[0].Name = "other" }): "other",
	}
	good := "\ufeff" + with(func(r *receipt.Request) { r.ID, r.Salt = "good", bytes.Repeat([]byte{7}, 32) })
	for _, value := range append(slices.Collect(maps.Keys(causes)), good) {
		record := &kgo.Record{Topic: "bad", Value: []byte(value), Headers: []kgo.RecordHeader{{Key: "trace", Value: []byte("7")}}}
		e2e.Check(t, s.kafka.ProduceSync(t.Context(), record).FirstErr())
	}
	relay := s.relay(t, s.flags("bad"), "--to bad-out --receipts --brokers", s.secureAddr, "--kafka-sasl scram-sha-512 --kafka-ca", s.dir+"/certificate.pem", "--kafka-cert", s.dir+"/both.pem")
	out, dead := s.reader(t, "bad-out"), s.reader(t, "bad-dead")
	e2e.Eventually(t, func() bool { return out.count(t) == 1 && dead.count(t) == len(causes) })
	stop(t, relay)
	for _, letter := range dead.records {
		want, known := causes[string(letter.Value)]
		if cause := header(letter, "sliceproof-error"); !known || !strings.Contains(cause, want) || !strings.HasPrefix(header(letter, "sliceproof-source"), "bad/") {
			t.Errorf("%.100q is a dead letter with %q", letter.Value, letter.Headers)
		}
	}
	var message struct{ Receipt []byte }
	e2e.Check(t, json.Unmarshal(out.records[0].Value, &message))
	_, err := receipt.Verify(message.Receipt, receipt.Expect{Model: s.model, Request: e2e.Must(receipt.ParseRequest([]byte(good[3:])))})
	if record := out.records[0]; err != nil || string(record.Key) != "good" || header(record, "trace") != "7" {
		t.Errorf("the result has the key %q and the headers %q: %v", record.Key, record.Headers, err)
	}
}

// refusals are the faults that are no record's own. They must leave every claim for the next relay.
func (s *shop) refusals(t *testing.T) {
	s.create(t, "wait", "wait-dead", "wait-out")
	s.send(t, "wait", 0, 4)
	flags := fmt.Sprint(s.flags("wait"), " --brokers ", s.addr, " --model ")
	s.Refused(t, "another version", flags, receipt.Digest{1}, "--to wait-out")
	s.Refused(t, `"misspelt"`, flags, s.model, "--to misspelt")
	s.Run(t, 2, nil, flags, s.model, "--to wait-out --salt-key absent.key")
	s.Run(t, 2, nil, flags, s.model, "--to wait")
	s.Refused(t, `--name is "fraud", and --model pins only ["Fraud"]`, flags, fmt.Sprint("Fraud=", s.model), "--to wait-out")
	s.Refused(t, "no model of the names that --model pins", flags, s.model, "--to wait-out --name Fraud")
	s.Run(t, 2, nil, flags, s.model, "--webhook http://127.0.0.1:1")
	relay, out := s.relay(t, s.flags("wait"), "--to wait-out"), s.reader(t, "wait-out")
	e2e.Eventually(t, func() bool { return out.count(t) == 4 })
	if stop(t, relay); s.reader(t, "wait-dead").count(t) != 0 {
		t.Error("there are dead letters")
	}
}

// twoModels needs two groups. In one, each model would get only some partitions, and nobody would be told.
func (s *shop) twoModels(t *testing.T) {
	const claims = 4
	s.create(t, "both", "both-dead", "both-fraud", "both-pricing")
	s.Run(t, 0, nil, "model publish m.onnx --name pricing --activate --dir cluster")
	for _, claim := range s.claims[:claims] {
		value := e2e.Must(json.Marshal(map[string]any{"inputs": claim.Inputs}))
		e2e.Check(t, s.kafka.ProduceSync(t.Context(), &kgo.Record{Topic: "both", Value: value}).FirstErr())
	}
	const flags = "relay --from both --dead-letters both-dead --tenant insurer-01 --dir cluster --salt-key salt.key"
	dead := s.reader(t, "both-dead")
	for _, name := range []string{"fraud", "pricing"} {
		relay, out := s.relay(t, flags, "--name", name, "--group", name, "--to both-"+name), s.reader(t, "both-"+name)
		e2e.Eventually(t, func() bool { return out.count(t)+dead.count(t) >= claims })
		if stop(t, relay); len(dead.records) > 0 {
			t.Fatalf("%s: %s", name, header(dead.records[0], "sliceproof-error"))
		}
	}
	s.Refused(t, "--group", flags, "--name fraud --to misspelt --brokers", s.addr, "--model", s.model)
}

// webhook has a receiver that first has the wrong secret, then is down, refuses one result, and kills the relay before it answers another.
func (s *shop) webhook(t *testing.T) {
	const claims = 40
	s.create(t, "hook", "hook-dead")
	s.send(t, "hook", 0, claims)
	var mu sync.Mutex
	var victim *exec.Cmd
	calls, unauthorized, taken := 0, true, map[string]string{}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var event struct {
			Data   receipt.Result
			Record struct {
				Source string
				Key    []byte
			}
		}
		body, cut := io.ReadAll(r.Body)
		if err := errors.Join(e2e.Must(webhooks.NewWebhook(secret)).Verify(body, r.Header), json.Unmarshal(body, &event)); err != nil && cut == nil {
			t.Error(err)
		}
		if key, id := string(event.Record.Key), event.Data.ID; cut == nil &&
			(key == "" || !strings.HasPrefix(event.Record.Source, "hook/") || strings.HasPrefix(id, "hook.") && id != "hook."+key) {
			t.Errorf("the event does not say which record it is for: %s", body)
		}
		mu.Lock()
		defer mu.Unlock()
		switch calls++; {
		case cut != nil:
		case unauthorized:
			calls = 0
			w.WriteHeader(http.StatusUnauthorized)
		case calls < 10:
			w.WriteHeader(http.StatusServiceUnavailable)
		case event.Data.ID == "hook.2":
			w.WriteHeader(http.StatusUnprocessableEntity)
		default:
			if taken[r.Header.Get("webhook-id")] = event.Data.ID; len(taken) == claims/4 && victim != nil {
				victim.Process.Kill()
			}
		}
	}))
	defer receiver.Close()
	flags := s.flags("hook") + " --webhook " + receiver.URL
	if s.relay(t, flags).Wait() == nil {
		t.Fatal("a relay went on though it was unauthorized")
	}
	mu.Lock()
	unauthorized, victim = false, s.relay(t, flags)
	mu.Unlock()
	victim.Wait()
	relay, dead := s.relay(t, flags), s.reader(t, "hook-dead")
	e2e.Eventually(t, func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(taken) >= claims-1
	})
	e2e.Eventually(t, func() bool { return dead.count(t) > 0 })
	stop(t, relay)
	if ids := slices.Compact(slices.Sorted(maps.Values(taken))); len(ids) != claims-1 || len(taken) != claims-1 {
		t.Errorf("%d messages had %d results", len(taken), len(ids))
	}
	if cause := header(dead.records[0], "sliceproof-error"); dead.count(t) != 1 || !strings.Contains(cause, "hook.2") {
		t.Errorf("%d dead letters, of which the first says %s", len(dead.records), cause)
	}
}

func TestRate(t *testing.T) {
	if *rate == 0 {
		t.Skip("give -rate 1000 -v, on idle processors")
	}
	const seconds = 30
	s := open(t, startBroker(t), "--stores 3", 1000)
	s.create(t, "rate", "rate-dead", "rate-out")
	relay, out := s.relay(t, s.flags("rate"), "--to rate-out"), s.reader(t, "rate-out")
	began := time.Now()
	for tenth := range 10 * seconds {
		time.Sleep(time.Until(began.Add(time.Duration(tenth) * time.Second / 10)))
		s.send(t, "rate", tenth**rate/10, (tenth+1)**rate/10)
	}
	e2e.Eventually(t, func() bool { return out.count(t) == seconds**rate })
	stop(t, relay)
	var waits []time.Duration
	for _, record := range out.records {
		var number int
		fmt.Sscan(string(record.Key), &number)
		waits = append(waits, record.Timestamp.Sub(began)-time.Duration(number)*time.Second/time.Duration(*rate))
	}
	slices.Sort(waits)
	spent := relay.ProcessState.UserTime() + relay.ProcessState.SystemTime()
	t.Logf("%d results: p50 %v, p99 %v, and %v of the relay's processor for each", len(waits), waits[len(waits)/2], waits[len(waits)*99/100], spent/time.Duration(len(waits)))
}
