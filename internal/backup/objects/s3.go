package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const attemptsMax = 4

// S3Access says how to reach a bucket. Nothing else is consulted, such as a cloud's metadata service.
type S3Access struct {
	Endpoint string
	// Region may be empty, and is then asked of the server.
	Region                         string
	KeyID, SecretKey, SessionToken string
}

type bucket struct {
	client        minio.Core
	name, prefix  string
	keepsVersions atomic.Bool
}

func openBucket(path string, access S3Access, silence time.Duration) (Store, error) {
	name, prefix, _ := strings.Cut(path, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("s3://%s: %w", path, err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	endpoint, err := url.Parse(access.Endpoint)
	if err != nil || !isServer(endpoint) {
		return nil, errors.New("a bucket needs its server as https://HOST[:PORT], in --s3-endpoint or AWS_ENDPOINT_URL")
	}
	if access.KeyID == "" || access.SecretKey == "" {
		return nil, errors.New("a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	watchConns(transport, silence)
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(access.KeyID, access.SecretKey, access.SessionToken),
		Secure: secure, Region: access.Region, Transport: pastGateways{transport}, MaxRetries: attemptsMax,
	})
	if err != nil {
		return nil, err
	}
	return &bucket{client: *client, name: name, prefix: prefix}, nil
}

func isServer(u *url.URL) bool {
	web := u.Scheme == "http" || u.Scheme == "https"
	return web && u.Host != "" && strings.Trim(u.Path, "/") == ""
}

// answered adds ErrNoAnswer to any error but the server's own.
func answered(err error) error {
	if _, refused := errors.AsType[minio.ErrorResponse](err); err == nil || refused {
		return err
	}
	return fmt.Errorf("%w: %s", ErrNoAnswer, err.Error())
}

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.AccessDenied && b.isUnlisted(ctx, name) {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, answered(err)
	}
	if info.VersionID != "" && info.VersionID != "null" {
		b.keepsVersions.Store(true)
	}
	return download{body}, nil
}

// isUnlisted reports whether a listing shows an object to be missing. Some stores refuse
// to say that in answer to a read, if the key may list only under a prefix.
func (b *bucket) isUnlisted(ctx context.Context, name string) bool {
	for first := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + name, Recursive: true}) {
		return first.Err == nil && first.Key != b.prefix+name
	}
	return ctx.Err() == nil
}

type download struct{ io.ReadCloser }

func (d download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	if !errors.Is(err, io.EOF) {
		err = answered(err)
	}
	return n, err
}

func (b *bucket) List(ctx context.Context, folder string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder + "/", Recursive: true}) {
			if !yield(Object{strings.TrimPrefix(info.Key, b.prefix), info.Size}, answered(info.Err)) || info.Err != nil {
				return
			}
		}
		if err := ctx.Err(); err != nil { // at which the library just stops
			yield(Object{}, err)
		}
	}
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return answered(b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}

// RewriteAfter implements Paced, with the limit of Cloudflare's R2 and Google's store.
func (*bucket) RewriteAfter() time.Duration { return time.Second }
