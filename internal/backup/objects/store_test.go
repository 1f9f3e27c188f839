package objects_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testStore checks what the Store interface promises. Its large object is over one part of an upload to S3.
func testStore(t *testing.T, store objects.Store) {
	ctx, small, large := t.Context(), []byte("small"), bytes.Repeat([]byte("large"), 7<<20)
	holds := func(name string, want []byte) {
		t.Helper()
		body, err := store.Get(ctx, name)
		must(t, err)
		defer body.Close()
		if got, err := io.ReadAll(body); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes in place of %d: %v", name, len(got), len(want), err)
		}
	}
	for _, name := range []string{"a/2/x", "a/1/y", "a/1/x", "ab/x"} {
		must(t, objects.PutBytes(ctx, store, name, small))
	}
	must(t, objects.PutBytes(ctx, store, "a/1/x", large))
	holds("a/1/x", large)
	for _, start := range [][]byte{large[:10], large} {
		if store.Put(ctx, "a/2/x", func(w io.Writer) error {
			_, err := w.Write(start)
			return errors.Join(err, fmt.Errorf("the source broke off: %w", io.ErrUnexpectedEOF))
		}) == nil {
			t.Errorf("an object that broke off after %d bytes was taken", len(start))
		}
		holds("a/2/x", small)
	}
	must(t, errors.Join(store.Delete(ctx, "a/1/y"), store.Delete(ctx, "a/1/y")))
	if _, err := store.Get(ctx, "a/1/y"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted object gives %v", err)
	}
	for folder, want := range map[string][]objects.Object{"a": {{"a/1/x", int64(len(large))}, {"a/2/x", 5}}, "none": nil} {
		var got []objects.Object
		for object, err := range store.List(ctx, folder) {
			must(t, err)
			got = append(got, object)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s lists %v", folder, got)
		}
	}
}

func TestAFolderIsAStore(t *testing.T) {
	testStore(t, objects.Folder(filepath.Join(t.TempDir(), "not", "yet")))
}

func TestABucketNeedsItsServerAndKeysToBeGiven(t *testing.T) {
	const server = "http://127.0.0.1:1"
	for _, c := range []struct{ place, endpoint, want string }{
		{"ftp://bucket", server, "neither a folder"},
		{"s3://", server, "empty"},
		{"s3://bucket", "", "AWS_ENDPOINT_URL"},
		{"s3://bucket", server + "/path", "AWS_ENDPOINT_URL"},
		{"s3://bucket", server, "AWS_ACCESS_KEY_ID"},
	} {
		if _, err := objects.Open(c.place, objects.S3Access{Endpoint: c.endpoint}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
