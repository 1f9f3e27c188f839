// Package objects keeps named byte strings in a folder or an S3 bucket.
package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"
)

// ErrNoAnswer marks a call that stalled or broke off. It says nothing about the object.
var ErrNoAnswer = errors.New("the store did not answer")

// silenceMax gives up a call that makes no progress. It is chosen to leave time for another before the alert at a minute.
const silenceMax = 20 * time.Second

// Store is safe for concurrent use. Names are paths with slashes. A call may take any time while it makes progress, and fails once it stalls.
type Store interface {
	// Put makes an object durable, in place of any with that name. It appears whole or not at all.
	Put(ctx context.Context, name string, write func(io.Writer) error) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) (io.ReadCloser, error)
	// List yields the objects below a folder, in the order of their names.
	List(ctx context.Context, folder string) iter.Seq2[Object, error]
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
}

// Object is one item of a listing.
type Object struct {
	Name  string
	Bytes int64
}

// Open returns the store at a folder's path, or at s3://BUCKET/PREFIX. It reaches neither yet.
func Open(place string, access S3Access) (Store, error) {
	scheme, rest, isURL := strings.Cut(place, "://")
	switch {
	case !isURL:
		return Folder(place), nil
	case scheme == "s3":
		return openBucket(rest, access, silenceMax)
	}
	return nil, fmt.Errorf("%s is neither a folder nor s3://BUCKET/PREFIX", place)
}

// PutBytes is Put for an object that is in memory.
func PutBytes(ctx context.Context, store Store, name string, data []byte) error {
	return store.Put(ctx, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// Paced is a Store that may refuse to replace an object soon after its last write.
type Paced interface {
	RewriteAfter() time.Duration
}
