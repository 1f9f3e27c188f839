// Package s3test gives tests a real S3 server on loopback.
package s3test

import (
	"flag"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
)

// Bucket is the one that a server begins with.
const Bucket = "backups"

var program = flag.String("minio", "", "test backups against this MinIO server program")

// Start runs a server until the test ends. Without the flag -minio it skips the test.
func Start(t *testing.T) objects.S3Access {
	t.Helper()
	if *program == "" {
		t.Skip("it needs -minio PROGRAM")
	}
	addrs, err := freeport.Addrs("127.0.0.1", 1)
	if err != nil {
		t.Fatal(err)
	}
	access := objects.S3Access{Endpoint: "http://" + addrs[0], KeyID: "lanternhold", SecretKey: "only-for-this-test"}
	server := exec.CommandContext(t.Context(), *program, "server", "--quiet", "--address", addrs[0], t.TempDir())
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + access.KeyID, "MINIO_ROOT_PASSWORD=" + access.SecretKey,
		"MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off",
	}
	server.Stderr = t.Output()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // the context has killed it
	client := Client(t, access)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if err := client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}); err == nil {
			return access
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// Client reaches a server that Start has begun.
func Client(t *testing.T, access objects.S3Access) *minio.Client {
	t.Helper()
	options := &minio.Options{Creds: credentials.NewStaticV4(access.KeyID, access.SecretKey, ""), MaxRetries: 1}
	client, err := minio.New(strings.TrimPrefix(access.Endpoint, "http://"), options)
	if err != nil {
		t.Fatal(err)
	}
	return client
}
