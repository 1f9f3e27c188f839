package objects_test

import (
	"testing"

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
