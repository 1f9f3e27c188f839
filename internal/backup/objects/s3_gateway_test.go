package objects_test

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
)

func TestOnlyTheStoresOwn404MeansAMissingObject(t *testing.T) {
	for page, missing := range map[string]bool{
		"404 page not found\n":                  false,
		"<html><h1>404 Not Found</h1></html>":   false,
		"<Error><Code>NoSuchKey</Code></Error>": true,
	} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.WriteHeader(http.StatusNotFound)
				_, _ = io.WriteString(w, page) // the client's error shows a failure
			}))
			defer server.Close()
			store, err := objects.Open("s3://bucket", objects.S3Access{Endpoint: server.URL, Region: "here", KeyID: "id", SecretKey: "secret"})
			must(t, err)
			if _, err := store.Get(t.Context(), "head"); err == nil || errors.Is(err, fs.ErrNotExist) != missing {
				t.Errorf("the error is %v", err)
			}
		})
	}
}

// Ceph refuses the read of a missing object if the key may list only under its prefix.
func TestAListingSettlesWhetherARefusedObjectIsMissing(t *testing.T) {
	const refusal = "<Error><Code>AccessDenied</Code></Error>"
	for listing, missing := range map[string]bool{
		"<ListBucketResult></ListBucketResult>":                                             true,
		"<ListBucketResult><Contents><Key>site/heads/1</Key></Contents></ListBucketResult>": true,
		"<ListBucketResult><Contents><Key>site/head</Key></Contents></ListBucketResult>":    false,
		refusal: false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			page := listing
			if r.URL.Query().Get("prefix") != "site/head" || page == refusal {
				page = refusal
				w.WriteHeader(http.StatusForbidden)
			}
			_, _ = io.WriteString(w, page) // the client's error shows a failure
		}))
		defer server.Close()
		store, err := objects.Open("s3://bucket/site", objects.S3Access{Endpoint: server.URL, Region: "here", KeyID: "id", SecretKey: "secret"})
		must(t, err)
		if _, err := store.Get(t.Context(), "head"); err == nil || errors.Is(err, fs.ErrNotExist) != missing {
			t.Errorf("beside %s, the error is %v", listing, err)
		}
	}
}
