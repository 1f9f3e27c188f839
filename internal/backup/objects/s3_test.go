package objects_test

import (
	"io"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
	"github.com/lanternhold/lanternhold/internal/backup/objects/s3test"
)

func TestAnS3BucketIsAStore(t *testing.T) {
	access := s3test.Start(t)
	for _, prefix := range []string{"", "/some/prefix/"} {
		store, err := objects.Open("s3://"+s3test.Bucket+prefix, access)
		must(t, err)
		testStore(t, store)
	}
}

func TestAnS3BucketDropsOnlyAnObjectsOldVersions(t *testing.T) {
	ctx, access := t.Context(), s3test.Start(t)
	client := s3test.Client(t, access)
	must(t, client.EnableVersioning(ctx, s3test.Bucket))
	store, err := objects.Open("s3://"+s3test.Bucket, access)
	must(t, err)
	for version := range byte(40) {
		must(t, objects.PutBytes(ctx, store, "head", []byte{version}))
		must(t, objects.PutBytes(ctx, store, "headway", []byte{version}))
	}
	for range 3 {
		body, err := store.Get(ctx, "head")
		must(t, err)
		if got, err := io.ReadAll(body); err != nil || got[0] != 39 {
			t.Fatalf("got %v, %v", got, err)
		}
		must(t, body.Close())
		must(t, store.(objects.Versioned).DropOldVersions(ctx, "head"))
	}
	if left := slices.Collect(client.ListObjectsIter(ctx, s3test.Bucket, minio.ListObjectsOptions{WithVersions: true})); len(left) != 1+40 {
		t.Errorf("%d versions are left", len(left))
	}
}
