package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/relay"
)

func init() {
	commands = append(commands, &struct {
		Relay relayCmd `cmd:"" group:"tenants" help:"Score the claims of a Kafka topic, and write their verified results to a topic or a signed webhook."`
	}{})
}

type relayCmd struct {
	From        string `required:"" placeholder:"TOPIC" help:"The claims: a request in JSON in each record."`
	To          string `xor:"results" required:"" placeholder:"TOPIC" help:"Where the results go."`
	Webhook     string `xor:"results" required:"" placeholder:"URL" help:"Post them here instead, signed with $$SLICEPROOF_WEBHOOK_SECRET."`
	DeadLetters string `required:"" placeholder:"TOPIC" help:"Where a record that can have no result goes, with its cause."`
	// Group has no default. Two unlike relays that shared one would each miss the other's claims, and one that changed would read its topic again.
	Group string `required:"" placeholder:"NAME" help:"The consumer group, whose relays share the claims. Another model or destination needs another group."`
	// Receipts lets a reader verify each result again. It is off because a receipt takes about 250 KB, where a result takes under one.
	// Turn it on for a low rate whose evidence must be kept. See journal/relay.md.
	Receipts bool `help:"Add each result's receipt, in base64, and its inclusion file."`

	Name         string   `help:"The model's name, for requests and commitments that give none."`
	Model        []string `required:"" placeholder:"[NAME=]COMMITMENT" help:"The versions whose results are acceptable."`
	ServiceClass string   `enum:",live,standard" default:"" placeholder:"live|standard" help:"How soon the results are due. The default is live."`
	LogKey       string   `env:"SLICEPROOF_LOG_KEY" placeholder:"KEY" help:"The cluster's log_key, and after commas any retired ones. With it, each result must be in the log."`

	kafkaFlags
	saltKeyFlag
	tenantFlags
}

type kafkaFlags struct {
	Brokers   []string `required:"" env:"SLICEPROOF_BROKERS" placeholder:"HOST:PORT" help:"Some of Kafka's brokers."`
	KafkaTLS  bool     `name:"kafka-tls" help:"Call the brokers over TLS."`
	KafkaCA   string   `name:"kafka-ca" placeholder:"FILE" help:"The authority of their certificates, if not a public one. Implies --kafka-tls."`
	KafkaCert string   `placeholder:"FILE" help:"A certificate to show them, with its key, in PEM. Implies --kafka-tls."`
	KafkaSASL string   `name:"kafka-sasl" enum:",plain,scram-sha-256,scram-sha-512" default:"" placeholder:"plain|scram-sha-256|scram-sha-512" help:"Log in as $$SLICEPROOF_KAFKA_USER, with $$SLICEPROOF_KAFKA_PASSWORD."`
}

func (c *relayCmd) Run(ctx context.Context, con *console) error {
	r, err := c.relay()
	if err != nil {
		return usageError(err)
	}
	r.Log = slog.New(slog.NewTextHandler(con.stderr, nil))
	counts, err := r.Run(ctx)
	con.result(counts, "%d verified, and %d dead letters", counts.Verified, counts.DeadLetters)
	if errors.Is(err, relay.ErrNoBroker) {
		return unreachableError(err)
	}
	return err
}

func (c *relayCmd) relay() (_ *relay.Relay, err error) {
	r := &relay.Relay{
		Group: c.Group, Claims: c.From, Results: c.To, DeadLetters: c.DeadLetters, Model: c.Name, ServiceClass: c.ServiceClass, WithReceipts: c.Receipts,
	}
	if c.Group == "" {
		return nil, errors.New("--group is empty")
	}
	if c.From == "" || c.DeadLetters == "" || c.To == "" && c.Webhook == "" || c.From == c.To || c.From == c.DeadLetters || c.To == c.DeadLetters {
		return nil, errors.New("--from, --to and --dead-letters must name different topics")
	}
	if c.Webhook != "" {
		if r.Webhook, err = relay.NewWebhook(c.Webhook, os.Getenv("SLICEPROOF_WEBHOOK_SECRET")); err != nil {
			return nil, fmt.Errorf("--webhook, with SLICEPROOF_WEBHOOK_SECRET: %w", err)
		}
	}
	if r.Kafka, err = c.kafkaOptions(); err != nil {
		return nil, err
	}
	if r.Network, err = c.clientConfig(c.LogKey); err != nil {
		return nil, err
	}
	if r.Network.Pinned, err = parsePins(c.Model, c.Name); err != nil {
		return nil, err
	} else if r.Network.Pinned[""] != nil {
		return nil, errUnnamedPin
	}
	if names := slices.Sorted(maps.Keys(r.Network.Pinned)); c.Name == "" && len(names) == 1 {
		r.Model = names[0]
	} else if c.Name != "" && !slices.Contains(names, c.Name) {
		return nil, fmt.Errorf("--name is %q, and --model pins only %q", c.Name, names)
	}
	r.Network.SaltKey, err = c.existingSaltKey()
	return r, err
}

// existingSaltKey makes no key. A relay in a container would make another at each start, and then not know the claims that it had sent.
func (c *relayCmd) existingSaltKey() (*client.SaltKey, error) {
	path, err := c.saltKeyFile()
	if err != nil {
		return nil, err
	}
	key, err := client.ReadSaltKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no salt key at %s: give every relay the same one with --salt-key, such as `openssl rand -hex 32` makes, and back it up", path)
	}
	return key, err
}

func (f kafkaFlags) kafkaOptions() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(f.Brokers...)}
	if f.KafkaTLS || f.KafkaCA != "" || f.KafkaCert != "" {
		roots, err := loadRoots(f.KafkaCA)
		if err != nil {
			return nil, err
		}
		config := &tls.Config{RootCAs: roots}
		if f.KafkaCert != "" {
			own, err := tls.LoadX509KeyPair(f.KafkaCert, f.KafkaCert)
			if err != nil {
				return nil, fmt.Errorf("--kafka-cert: %w", err)
			}
			config.Certificates = []tls.Certificate{own}
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	login := scram.Auth{User: os.Getenv("SLICEPROOF_KAFKA_USER"), Pass: os.Getenv("SLICEPROOF_KAFKA_PASSWORD")}
	if f.KafkaSASL != "" && (login.User == "" || login.Pass == "") {
		return nil, errors.New("--kafka-sasl needs SLICEPROOF_KAFKA_USER and SLICEPROOF_KAFKA_PASSWORD")
	}
	switch f.KafkaSASL {
	case "plain":
		options = append(options, kgo.SASL(plain.Auth{User: login.User, Pass: login.Pass}.AsMechanism()))
	case "scram-sha-256":
		options = append(options, kgo.SASL(login.AsSha256Mechanism()))
	case "scram-sha-512":
		options = append(options, kgo.SASL(login.AsSha512Mechanism()))
	}
	return options, nil
}
