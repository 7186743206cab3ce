package bucket

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A role's keys come from a metadata address by default. No test may reach one, whatever the code or the environment says.
func TestMain(m *testing.M) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			os.Unsetenv(name)
		}
	}
	os.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	os.Setenv("AWS_CONFIG_FILE", os.DevNull)
	roleClient.Transport = &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if !strings.HasPrefix(address, "127.0.0.1:") {
			return nil, errors.New("a test may call only loopback")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	m.Run()
}

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func openMock(t *testing.T, options string, handler http.HandlerFunc) *Bucket {
	return openTrying(t, Once, options, handler)
}

func openTrying(t *testing.T, tries Tries, options string, handler http.HandlerFunc) *Bucket {
	b, err := Open("s3://claims?region=us-east-1&endpoint="+serve(t, handler)+options, "cluster", tries)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Close)
	return b
}

// emptyObject is how an object with no contents is stored.
var emptyObject = sha256.Sum256(nil)

func answerEmpty(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(emptyObject[:])))
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	if r.Method == http.MethodGet {
		w.Write(emptyObject[:])
	}
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func TestContentionIsNoOutage(t *testing.T) {
	for code, status := range map[string]int{"ConditionalRequestConflict": 409, "TooManyRequests": 429} {
		for _, c := range []struct {
			name     string
			write    func(*Bucket, context.Context, string, []byte) error
			data     string
			refusals int32
			rivalWon bool // with an empty object
			want     error
		}{
			{"the rival fails", (*Bucket).Create, "", 2, false, nil},
			{"the rival creates it", (*Bucket).Create, "other", 1000, true, ErrExists},
			{"the rival puts the same", (*Bucket).Put, "", 1000, true, nil},
			{"the rival puts other bytes", (*Bucket).Put, "other", 1000, true, ErrNoAnswer},
			{"nobody can write", (*Bucket).Create, "", 1000, false, ErrNoAnswer},
		} {
			t.Run(code+"/"+c.name, func(t *testing.T) {
				t.Parallel()
				var writes atomic.Int32
				b := openMock(t, "", func(w http.ResponseWriter, r *http.Request) {
					switch {
					case r.Method == http.MethodPut && writes.Add(1) <= c.refusals:
						refuse(w, status, code)
					case r.Method == http.MethodGet && !c.rivalWon:
						refuse(w, 404, "NoSuchKey")
					default:
						answerEmpty(w, r)
					}
				})
				err := c.write(b, t.Context(), "name", []byte(c.data))
				if !errors.Is(err, c.want) || b.WriteInDoubt() != (c.want == ErrNoAnswer) {
					t.Errorf("got %v, want %v; writes in doubt: %v", err, c.want, b.WriteInDoubt())
				}
			})
		}
	}
}

func TestARolesKeysAreFetchedAndRenewed(t *testing.T) {
	const (
		asJSON = `{"Code": "Success", "AccessKeyId": "key-%d", "SecretAccessKey": "secret", "Token": "session", "Expiration": "%s"}`
		asXML  = `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult>
			<Credentials><AccessKeyId>key-%d</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>session</SessionToken>
			<Expiration>%s</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`
	)
	for name, c := range map[string]struct{ endpoint, tokenFile, format string }{
		"an instance profile": {"AWS_EC2_METADATA_SERVICE_ENDPOINT", "", asJSON},
		"IRSA":                {"AWS_ENDPOINT_URL_STS", "AWS_WEB_IDENTITY_TOKEN_FILE", asXML},
		"Pod Identity":        {"AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", asJSON},
	} {
		t.Run(name, func(t *testing.T) {
			var issued atomic.Int32
			t.Setenv(c.endpoint, serve(t, func(w http.ResponseWriter, r *http.Request) {
				switch shown := r.Header.Get("X-aws-ec2-metadata-token") + r.Header.Get("Authorization") + r.FormValue("WebIdentityToken"); {
				case r.Method == http.MethodPut:
					fmt.Fprint(w, "identity")
				case shown != "identity":
					w.WriteHeader(http.StatusUnauthorized)
				case strings.HasSuffix(r.URL.Path, "security-credentials/"):
					fmt.Fprint(w, "role")
				default: // the first keys expire at once, and the next in an hour
					n := issued.Add(1)
					fmt.Fprintf(w, c.format, n, time.Now().Add(time.Duration(n-1)*time.Hour).Format(time.RFC3339))
				}
			}))
			if c.tokenFile != "" {
				t.Setenv(c.tokenFile, filepath.Join(t.TempDir(), "token"))
				os.WriteFile(os.Getenv(c.tokenFile), []byte("identity"), 0o600)
			}
			signed := make(chan string, 1)
			b := openMock(t, "&credentials=role", func(w http.ResponseWriter, r *http.Request) {
				signed <- r.Header.Get("X-Amz-Security-Token") + " " + r.Header.Get("Authorization")
				answerEmpty(w, r)
			})
			for _, key := range []string{"key-1", "key-2", "key-2"} {
				if err := b.Put(t.Context(), "name", nil); err != nil {
					t.Fatal(err)
				}
				if got := <-signed; !strings.HasPrefix(got, "session AWS4-HMAC-SHA256 Credential="+key) {
					t.Errorf("signed with %q, want %s", got, key)
				}
			}
		})
	}
}

func TestARoleIsAskedOnlyIfWantedAndThereAreNoKeys(t *testing.T) {
	var asked atomic.Bool
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", serve(t, func(w http.ResponseWriter, _ *http.Request) {
		asked.Store(true)
		w.WriteHeader(http.StatusNotFound)
	}))
	put := func(options string) error { return openMock(t, options, answerEmpty).Put(t.Context(), "name", nil) }
	if err := put(""); err != nil || asked.Load() {
		t.Errorf("without the option: %v; asked: %v", err, asked.Load())
	}
	if err := put("&credentials=role"); !errors.Is(err, ErrNoAnswer) || !strings.Contains(err.Error(), "IAM role") {
		t.Errorf("with no role: %v", err)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	if err := put("&credentials=role"); err != nil {
		t.Errorf("with keys: %v", err)
	}
	if _, err := Open("s3://claims?credentials=rôle", "", Once); err == nil {
		t.Error("a misspelt option was taken")
	}
}

func TestARolesKeysServeUntilTheyExpireIfTheyCannotBeRenewed(t *testing.T) {
	var down atomic.Bool
	r := &role{IAM: credentials.IAM{Client: roleClient}}
	t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", "")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(w, `{"Code": "Success", "AccessKeyId": "key", "Expiration": "%s"}`, time.Now().Add(time.Hour).Format(time.RFC3339))
	}))
	keys, began := credentials.New(r), time.Now()
	for _, minutes := range []time.Duration{0, 55, 61} {
		r.CurrentTime = func() time.Time { return began.Add(minutes * time.Minute) }
		if got, err := keys.GetWithContext(nil); (got.AccessKeyID == "key") != (minutes < 60) {
			t.Errorf("after %d minutes the key is %q: %v", minutes, got.AccessKeyID, err)
		}
		down.Store(true)
	}
}

func TestTheBucketTellsItsOwnTime(t *testing.T) {
	then := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b := openMock(t, "", func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Date", then.Format(http.TimeFormat)) })
	if got, err := b.Time(t.Context()); err != nil || got.Sub(then) != time.Second/2 {
		t.Errorf("the time is %v: %v", got, err)
	}
}
