// Package bucket keeps objects under one prefix of an S3 bucket. Each ends with its SHA-256, so the
// package promises that Get returns the bytes that were put, or an error, and that only the bucket's own answer
// means that an object is missing or has been written. A try ends if it stalls. A call is tried again as its
// caller has chosen, and if it met another write of the same name. It imports only packages store and process.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// ErrExists means that Create found an object of that name. An earlier try of the same call may have written that object.
var ErrExists = errors.New("the object exists")

// ErrDamaged means that Get received a whole object, which does not match its checksum.
var ErrDamaged = errors.New("damaged")

// ErrNoAnswer marks every other failure. It says nothing about the object.
var ErrNoAnswer = errors.New("the bucket gave no answer")

type unanswered struct{ error }

func (e unanswered) Unwrap() []error { return []error{e.error, ErrNoAnswer} }

// A Bucket is safe for concurrent use.
type Bucket struct {
	client       *minio.Client
	name, prefix string
	// Close closes the idle connections.
	Close func()
	// Observe is told of each call. An object that is missing, or exists already, is no failure.
	Observe func(failure error)

	writeInDoubt atomic.Bool
	writeTime    atomic.Int64 // of the last that succeeded
	troubles     troubles
	writes       sync.Map // when each *Attempt that is under way began
}

// Tries says how often a call is made before it fails.
type Tries int

const (
	// Persistently is the S3 client's own policy: after a 500, a 503, a 429 or a broken connection, up to ten tries with random,
	// growing pauses of at most a second. The caller's deadline ends the tries.
	Persistently Tries = 0
	// Once is for a caller that repeats whole operations itself, and must hear of each failure to tell whether a transfer is Stuck.
	Once Tries = 1
)

// Open takes a URL such as s3://BUCKET/FOLDER?endpoint=https://HOST&region=REGION&credentials=role, of which only the
// bucket is required. The objects go in the given folder within that. It makes no call.
func Open(rawURL, folder string, tries Tries) (*Bucket, error) {
	u, err := url.Parse(rawURL)
	if err != nil || u.Scheme != "s3" || u.Host == "" {
		return nil, errors.New("the bucket's URL is not like s3://BUCKET?endpoint=https://HOST")
	}
	query := u.Query()
	for name := range query {
		if name != "endpoint" && name != "region" && name != "credentials" && name != "profile" {
			return nil, fmt.Errorf("the bucket's URL may have endpoint, region, credentials and profile, but not %s", name)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("the bucket's endpoint must begin with https:// or http://")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	keys, err := findKeys(query.Get("credentials"), query.Get("profile"))
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Transport: watchedTransport{transport},
		Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")), MaxRetries: int(tries),
	})
	if err != nil {
		return nil, fmt.Errorf("the bucket's endpoint: %w", err)
	}
	return &Bucket{
		client: client, name: u.Host, prefix: path.Join(strings.Trim(u.Path, "/"), folder), Close: transport.CloseIdleConnections, Observe: func(error) {},
		troubles: troubles{failing: map[Transfer]failing{}},
	}, nil
}

// Check returns an error unless the bucket exists, and the keys are good for it.
func (b *Bucket) Check(ctx context.Context) error {
	exists, err := b.client.BucketExists(ctx, b.name)
	if err == nil && !exists {
		err = errNoBucket
	}
	return b.explain(err)
}

var errNoBucket = errors.New("it does not exist")

// IsOutage reports whether a call has failed in a way that may pass, and not by a refusal of its keys or its bucket's name.
func IsOutage(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	isRefusal := response.StatusCode/100 == 4 && response.StatusCode != http.StatusTooManyRequests
	return errors.Is(err, ErrNoAnswer) && !isRefusal && !errors.Is(err, errNoBucket)
}

// Time returns the bucket's wall clock, to within half a second.
func (b *Bucket) Time(ctx context.Context) (time.Time, error) {
	var date string
	if _, err := b.client.BucketExists(context.WithValue(ctx, dateKey{}, &date), b.name); err != nil {
		return time.Time{}, err
	}
	second, err := http.ParseTime(date)
	return second.Add(time.Second / 2), err
}

// Get returns an object, or store.ErrNotFound.
func (b *Bucket) Get(ctx context.Context, name string) ([]byte, error) {
	began := time.Now()
	data, err := b.read(ctx, name)
	if !store.IsUnasked(ctx) {
		b.troubles.note(Transfer{Name: name}, err, began, time.Now())
	}
	return data, err
}

func (b *Bucket) read(ctx context.Context, name string) ([]byte, error) {
	data, _, err := b.readTagged(ctx, name)
	return data, err
}

func (b *Bucket) readTagged(ctx context.Context, name string) (_ []byte, etag string, _ error) {
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, "", b.explain(err)
	}
	defer body.Close()
	object, err := io.ReadAll(body)
	if err != nil {
		return nil, "", b.explain(err)
	}
	data := object[:max(0, len(object)-sha256.Size)]
	if sum := sha256.Sum256(data); !bytes.Equal(sum[:], object[len(data):]) {
		return nil, info.ETag, b.explain(b.whyDamaged(ctx, name, len(object)))
	}
	return data, info.ETag, b.explain(nil)
}

// Rewrite replaces an object with what f makes of it, if that is a change. f is given nil for one that is missing or damaged.
// The write names the version that it replaces, or that there is none. So one that arrives late undoes no later write, if the bucket honours such conditions.
func (b *Bucket) Rewrite(ctx context.Context, name string, f func([]byte) (next []byte, changed bool)) error {
	var refused *string // the ETag that the last write named, which is empty for a missing object
	for {
		data, etag, err := b.readTagged(ctx, name)
		if errors.Is(err, ErrNoAnswer) {
			return err
		}
		next, changed := f(data)
		if !changed {
			return nil
		}
		var options minio.PutObjectOptions
		switch {
		case refused != nil && *refused == etag: // so the bucket does not understand the condition
			return b.Put(ctx, name, next)
		case etag == "":
			options.SetMatchETagExcept("*")
		default:
			options.SetMatchETag(etag)
		}
		err = b.put(ctx, name, next, options)
		response, _ := errors.AsType[minio.ErrorResponse](err)
		if !errors.Is(err, ErrExists) && !errors.Is(err, store.ErrNotFound) && response.StatusCode != http.StatusNotImplemented {
			return err
		}
		refused = &etag
	}
}

// GetRange returns up to length bytes of an object, or store.ErrNotFound. Nothing vouches for them, so the caller needs a hash of its own.
// version is "" for the latest.
func (b *Bucket) GetRange(ctx context.Context, name, version string, offset, length int) ([]byte, error) {
	options := minio.GetObjectOptions{VersionID: version}
	if err := options.SetRange(int64(offset), int64(offset+length-1)); err != nil {
		return nil, err
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, b.explain(nil)
	} else if err != nil {
		return nil, b.explain(err)
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, int64(length)))
	return data, b.explain(err)
}

// whyDamaged returns ErrDamaged unless something on the way has cut the object short, or put a page in its place.
// It takes the size from a listing, since nothing shows whether the answer to a HEAD is the bucket's.
func (b *Bucket) whyDamaged(ctx context.Context, name string, received int) error {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key(name), Recursive: true}) {
		if object.Err != nil {
			return fmt.Errorf("%s did not match its checksum, and its size is unknown: %v", b.key(name), object.Err)
		}
		if object.Key == b.key(name) && object.Size == int64(received) {
			return fmt.Errorf("%s is %w", b.key(name), ErrDamaged)
		}
		break
	}
	return fmt.Errorf("the %d bytes that came are not %s", received, b.key(name))
}

// List yields, in order, the names that begin with a prefix and sort after a given name. An error is the last that it yields.
func (b *Bucket) List(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	options := minio.ListObjectsOptions{Prefix: b.key(prefix), Recursive: true}
	if after != "" {
		options.StartAfter = b.key(after)
	}
	return func(yield func(string, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if object.Err != nil {
				yield("", b.explain(object.Err))
				return
			}
			if name := strings.TrimPrefix(object.Key, b.key("")); name > after && !yield(name, nil) {
				return
			}
		}
		if ctx.Err() != nil { // at which the client ends its listing in silence
			yield("", b.explain(ctx.Err()))
		}
	}
}

// Next returns the first name that List would yield, or "" if there is none.
func (b *Bucket) Next(ctx context.Context, prefix, after string) (string, error) {
	for name, err := range b.List(ctx, prefix, after) {
		return name, err
	}
	return "", nil
}

// Last returns the last name that List would yield, or "" if there is none.
func (b *Bucket) Last(ctx context.Context, prefix, after string) (name string, err error) {
	for name, err = range b.List(ctx, prefix, after) {
	}
	return name, err
}

// Put writes an object, and replaces any of that name.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.put(ctx, name, data, minio.PutObjectOptions{})
}

// Create writes an object, or returns ErrExists.
func (b *Bucket) Create(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.put(ctx, name, data, options)
}

func (b *Bucket) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	began := time.Now()
	defer b.begin(writing(name, len(data)), began)()
	slow := time.AfterFunc(time.Second, func() { b.writeInDoubt.Store(true) })
	err := b.explain(b.writeAmongRivals(ctx, name, data, options))
	if wasSlow := !slow.Stop(); wasSlow || !errors.Is(err, ErrExists) { // a bucket that is full may say that too
		b.writeInDoubt.Store(errors.Is(err, ErrNoAnswer))
	}
	if !errors.Is(err, ErrNoAnswer) {
		b.writeTime.Store(int64(time.Since(began)))
	}
	// A caller that allows a write less time than writes are known to need learns nothing of the bucket.
	if hasty := errors.Is(err, ErrNoAnswer) && ctx.Err() != nil && time.Since(began) < 2*b.WriteTime(); !hasty {
		b.troubles.note(writing(name, len(data)), err, began, time.Now())
	}
	return err
}

// writeAmongRivals outlasts other writes of the same name, for which S3 answers 409, and R2 429 for a second.
// Rivals mostly write the same bytes, so it first looks whether one of them has done the work.
func (b *Bucket) writeAmongRivals(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	for pause := 100 * time.Millisecond; ; pause *= 2 {
		_, err := b.upload(ctx, name, data, options)
		if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusNotImplemented && options.Header().Get("If-Match") != "" {
			return ErrExists // see Rewrite
		} else if status != http.StatusConflict && status != http.StatusTooManyRequests {
			return err
		}
		switch there, failure := b.read(ctx, name); {
		case failure == nil && options.Header().Get("If-None-Match") != "":
			return ErrExists
		case failure == nil && bytes.Equal(there, data):
			return nil
		case pause > time.Second || !process.Sleep(ctx, pause):
			return err
		}
	}
}

func (b *Bucket) upload(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) (minio.UploadInfo, error) {
	options.DisableMultipart, options.SendContentMd5 = true, true
	sum := sha256.Sum256(data)
	object := append(data[:len(data):len(data)], sum[:]...)
	reply, err := b.client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(object), int64(len(object)), options)
	// A proxy's page may have the status 200 and an ETag, but not the object's hash. Nor has an encrypted bucket's answer.
	if tag := md5.Sum(object); err == nil && reply.ETag != hex.EncodeToString(tag[:]) {
		var there []byte
		var failure error
		if options.Mode == minio.Compliance {
			there, _, failure = b.GetVersion(ctx, name, reply.VersionID)
		} else {
			there, failure = b.read(ctx, name)
		}
		if failure != nil || !bytes.Equal(there, data) {
			err = fmt.Errorf("%s was said to be written, and can't be read back: %v", b.key(name), cmp.Or(failure, errors.New("it differs")))
		}
	}
	return reply, err
}

// Delete deletes an object, if there is one. A refusal says nothing of the bucket's health, since its keys may not allow this.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
}

// WriteTime returns how long the last write took that was answered.
func (b *Bucket) WriteTime() time.Duration { return time.Duration(b.writeTime.Load()) }

// WriteInDoubt reports whether a Put or a Create has failed, or taken over a second, since one last succeeded.
func (b *Bucket) WriteInDoubt() bool { return b.writeInDoubt.Load() }

func (b *Bucket) key(name string) string { return b.prefix + "/" + name }

// explain ends every call.
func (b *Bucket) explain(err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		b.Observe(nil)
		return nil
	case response.Code == minio.NoSuchKey, response.Code == minio.NoSuchVersion:
		b.Observe(nil)
		return store.ErrNotFound
	case response.Code == minio.PreconditionFailed, err == ErrExists:
		b.Observe(nil)
		return ErrExists
	case response.StatusCode == http.StatusForbidden:
		err = fmt.Errorf("the bucket %s refused the keys, which come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
			"or else from an IAM role if its URL has credentials=role: %w", b.name, err)
	default:
		err = fmt.Errorf("the bucket %s at %s: %w", b.name, b.client.EndpointURL(), err)
	}
	b.Observe(err)
	if errors.Is(err, ErrDamaged) {
		return err
	}
	return unanswered{err}
}
