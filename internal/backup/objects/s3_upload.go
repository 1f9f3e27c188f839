package objects

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// partBytes is held in memory for each large object. S3 allows 10,000 parts, so an object has at most 312 GiB.
	partBytes = 32 << 20

	// A node ends a reply that stands still for a minute. So while a part is sent, its source is read at 128 KiB/s, which
	// empties the largest socket buffers in that time. aheadBytesMax lasts for a part at 0.25 Mbit/s.
	trickleBytes  = 32 << 10
	trickleEvery  = 250 * time.Millisecond
	aheadBytesMax = 4 * partBytes
)

// Put sends a small object in one request, and a large one in parts.
func (b *bucket) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	rest, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		w.CloseWithError(write(w))
	}()
	err := b.upload(ctx, b.prefix+name, &partSource{rest: rest})
	rest.CloseWithError(err)
	<-written
	return err
}

// partSource cuts an object of unknown size into parts.
type partSource struct {
	rest  io.Reader
	ahead bytes.Buffer
	ended bool
	err   error
}

func (s *partSource) readAhead(size int) {
	if s.err == nil && !s.ended && size > 0 {
		var n int64
		n, s.err = s.ahead.ReadFrom(io.LimitReader(s.rest, int64(size)))
		s.ended = n < int64(size)
	}
}

// next returns a short part only at the end.
func (s *partSource) next() ([]byte, error) {
	s.readAhead(partBytes - s.ahead.Len())
	part := s.ahead.Next(partBytes)
	s.ahead = *bytes.NewBuffer(bytes.Clone(s.ahead.Bytes()))
	return part, s.err
}

// trickleDuring keeps the source moving while send runs.
func (s *partSource) trickleDuring(send func() error) error {
	sent, tick := make(chan error, 1), time.NewTicker(trickleEvery)
	defer tick.Stop()
	go func() { sent <- send() }()
	for {
		select {
		case err := <-sent:
			return answered(err)
		case <-tick.C:
			s.readAhead(min(trickleBytes, aheadBytesMax-s.ahead.Len()))
		}
	}
}

func (b *bucket) upload(ctx context.Context, key string, source *partSource) error {
	first, err := source.next()
	if err != nil {
		return err
	}
	if len(first) < partBytes {
		_, err = b.client.PutObject(ctx, b.name, key, bytes.NewReader(first), int64(len(first)), contentMD5(first), "", minio.PutObjectOptions{})
		return answered(err)
	}
	// The library's own upload of unknown size refuses Google's server, and reads nothing while it sends.
	id, err := b.client.NewMultipartUpload(ctx, b.name, key, minio.PutObjectOptions{})
	if err != nil {
		return answered(err)
	}
	if err = b.uploadParts(ctx, key, id, first, source); err != nil {
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortWaitMax)
		defer cancel()
		_ = b.client.AbortMultipartUpload(last, b.name, key, id) // or else the bucket's rule does
	}
	return err
}

// abortWaitMax is short, since the follower may be waiting to stop.
const abortWaitMax = 2 * time.Second

func (b *bucket) uploadParts(ctx context.Context, key, id string, part []byte, source *partSource) (err error) {
	var parts []minio.CompletePart
	for len(part) > 0 {
		if err := source.trickleDuring(func() error {
			options := minio.PutObjectPartOptions{Md5Base64: contentMD5(part)}
			sent, err := b.client.PutObjectPart(ctx, b.name, key, id, len(parts)+1, bytes.NewReader(part), int64(len(part)), options)
			parts = append(parts, minio.CompletePart{PartNumber: sent.PartNumber, ETag: sent.ETag})
			return err
		}); err != nil {
			return err
		}
		if part, err = source.next(); err != nil {
			return err
		}
	}
	_, err = b.client.CompleteMultipartUpload(ctx, b.name, key, id, parts, minio.PutObjectOptions{})
	return answered(err)
}

func contentMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}
