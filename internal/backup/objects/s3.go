package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// partBytes is held in memory for each large object. S3 allows 10,000 parts, so an object has at most 312 GiB.
	partBytes = 32 << 20
	// replyWaitMax gives up a server that has taken a request and says nothing.
	replyWaitMax = 20 * time.Second
	attemptsMax  = 4
)

// S3Access says how to reach a bucket. Nothing else is consulted, such as a cloud's metadata service.
type S3Access struct {
	Endpoint string
	// Region may be empty, and is then asked of the server.
	Region                         string
	KeyID, SecretKey, SessionToken string
}

type bucket struct {
	client       minio.Core
	name, prefix string
}

func openBucket(path string, access S3Access) (Store, error) {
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
	transport.ResponseHeaderTimeout = replyWaitMax
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(access.KeyID, access.SecretKey, access.SessionToken),
		Secure: secure, Region: access.Region, Transport: transport, MaxRetries: attemptsMax,
	})
	if err != nil {
		return nil, err
	}
	return &bucket{*client, name, prefix}, nil
}

func isServer(u *url.URL) bool {
	web := u.Scheme == "http" || u.Scheme == "https"
	return web && u.Host != "" && strings.Trim(u.Path, "/") == ""
}

// Put sends a small object in one request, and a large one in parts.
func (b *bucket) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	rest, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		w.CloseWithError(write(w))
	}()
	err := b.upload(ctx, name, rest)
	rest.CloseWithError(err)
	<-written
	return err
}

func (b *bucket) upload(ctx context.Context, name string, data io.Reader) error {
	first, err := io.ReadAll(io.LimitReader(data, partBytes))
	if err != nil {
		return err
	}
	body, size := io.Reader(bytes.NewReader(first)), int64(len(first))
	if size == partBytes {
		body, size = io.MultiReader(body, plainlyFailing{data}), -1
	}
	_, err = b.client.Client.PutObject(ctx, b.name, b.prefix+name, body, size, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true})
	return err
}

// plainlyFailing hides io.ErrUnexpectedEOF, which the library takes for the end of an object's last part.
type plainlyFailing struct{ io.Reader }

func (r plainlyFailing) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New(err.Error())
	}
	return n, err
}

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	}
	return body, err
}

func (b *bucket) List(ctx context.Context, folder string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder + "/", Recursive: true}) {
			if !yield(Object{strings.TrimPrefix(info.Key, b.prefix), info.Size}, info.Err) || info.Err != nil {
				return
			}
		}
		if err := ctx.Err(); err != nil { // at which the library just stops
			yield(Object{}, err)
		}
	}
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}
