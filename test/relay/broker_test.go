package relay

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/sliceproof/sliceproof/test/e2e"
)

// A broker is one process of Apache Kafka. Its second address needs TLS, a client's certificate and a login.
type broker struct {
	addr, secureAddr string
	dir              string
	process          *exec.Cmd
}

const brokerSettings = `process.roles=broker,controller
node.id=1
controller.quorum.voters=1@%[3]s
controller.listener.names=CONTROLLER
listeners=PLAINTEXT://%[1]s,SASL_SSL://%[2]s,CONTROLLER://%[3]s
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
log.dirs=%[4]s/data
auto.create.topics.enable=false
group.initial.rebalance.delay.ms=0
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.abort.timed.out.transaction.cleanup.interval.ms=1000
sasl.enabled.mechanisms=SCRAM-SHA-512
listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
listener.name.sasl_ssl.ssl.client.auth=required
ssl.keystore.type=PEM
ssl.keystore.location=%[4]s/both.pem
ssl.truststore.type=PEM
ssl.truststore.location=%[4]s/certificate.pem
`

func startBroker(t *testing.T) *broker {
	if os.Getenv("SLICEPROOF_KAFKA") == "" {
		t.Skip("needs SLICEPROOF_KAFKA and make kafka, which make test provides")
	}
	b := &broker{addr: e2e.FreeAddr(), secureAddr: e2e.FreeAddr(), dir: t.TempDir()}
	settings := fmt.Appendf(nil, brokerSettings, b.addr, b.secureAddr, e2e.FreeAddr(), b.dir)
	certificate, key := selfSigned()
	for name, data := range map[string][]byte{"settings": settings, "certificate.pem": certificate, "both.pem": append(key, certificate...)} {
		e2e.Check(t, os.WriteFile(filepath.Join(b.dir, name), data, 0o600))
	}
	format := b.java("kafka.tools.StorageTool", "format", "-t", "MkU3OEVBNTcwNTJENDM2Qg", "-c", "settings", "--add-scram", "SCRAM-SHA-512=[name=relay,password=secret]")
	if out, err := format.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	b.start(t)
	t.Cleanup(b.kill)
	return b
}

func (b *broker) java(args ...string) *exec.Cmd {
	cmd := exec.Command("java", append([]string{"-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", os.Getenv("SLICEPROOF_KAFKA") + "/*"}, args...)...)
	cmd.Dir = b.dir
	return cmd
}

func (b *broker) start(t *testing.T) {
	b.process = b.java("kafka.Kafka", "settings")
	e2e.Check(t, b.process.Start())
	kafka := b.client(t)
	e2e.Eventually(t, func() bool { return kafka.Ping(t.Context()) == nil })
}

func (b *broker) kill() {
	b.process.Process.Kill()
	b.process.Wait()
}

func (b *broker) client(t *testing.T, options ...kgo.Opt) *kgo.Client {
	kafka := e2e.Must(kgo.NewClient(append(options, kgo.SeedBrokers(b.addr))...))
	t.Cleanup(kafka.Close)
	return kafka
}

func (b *broker) admin(t *testing.T) *kadm.Client { return kadm.NewClient(b.client(t)) }

func (b *broker) create(t *testing.T, topics ...string) { b.createWith(t, nil, topics...) }

func (b *broker) createWith(t *testing.T, settings map[string]*string, topics ...string) {
	e2e.Check(t, e2e.Must(b.admin(t).CreateTopics(t.Context(), 4, 1, settings, topics...)).Error())
	e2e.Eventually(t, func() bool { // since the broker hears of them from its controller
		listed, err := b.admin(t).ListTopics(t.Context(), topics...)
		return err == nil && listed.Error() == nil
	})
}

// A reader collects the committed records of a topic.
type reader struct {
	kafka   *kgo.Client
	records []*kgo.Record
}

func (b *broker) reader(t *testing.T, topic string) *reader {
	return &reader{kafka: b.client(t, kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxWait(100*time.Millisecond))}
}

// count reads what comes within a moment.
func (r *reader) count(t *testing.T) int {
	soon, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	for soon.Err() == nil {
		r.records = append(r.records, r.kafka.PollFetches(soon).Records()...)
	}
	return len(r.records)
}

func header(record *kgo.Record, key string) string {
	for _, h := range record.Headers {
		if h.Key == key {
			return string(h.Value)
		}
	}
	return ""
}

// selfSigned returns, in PEM, a certificate for loopback that a server or a client may show.
func selfSigned() (certificate, key []byte) {
	private := e2e.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "kafka"}, IPAddresses: []net.IP{{127, 0, 0, 1}}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
	}
	signed := e2e.Must(x509.CreateCertificate(rand.Reader, template, template, private.Public(), private))
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: e2e.Must(x509.MarshalPKCS8PrivateKey(private))})
}
