package objects

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

func TestEveryCallToABucketGivesUpOnceItStalls(t *testing.T) {
	t.Parallel()
	// The server reads no body, and ends none.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			w.Header().Set("Content-Length", "100")
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_ = http.NewResponseController(w).Flush()
		}
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	store, err := openBucket("bucket", S3Access{Endpoint: server.URL, Region: "r", KeyID: "k", SecretKey: "s"}, 200*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	for name, call := range map[string]func(context.Context) error{
		"get": func(ctx context.Context) error {
			body, err := store.Get(ctx, "a")
			if err == nil {
				defer body.Close()
				_, err = io.ReadAll(body)
			}
			return err
		},
		"put": func(ctx context.Context) error { return PutBytes(ctx, store, "a", make([]byte, partBytes/2)) },
		"list": func(ctx context.Context) (err error) {
			for _, err = range store.List(ctx, "a") {
				continue
			}
			return err
		},
		"delete": func(ctx context.Context) error { return store.Delete(ctx, "a") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := call(ctx); !errors.Is(err, ErrNoAnswer) || ctx.Err() != nil {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestASlowUploadIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces = 10
		near, far := net.Pipe()
		conn := watchedConn{near, silenceMax}
		go func() {
			for range pieces {
				time.Sleep(silenceMax / 2)
				_, _ = io.ReadFull(far, make([]byte, writeBytesMax))
			}
			_, _ = far.Write([]byte{1})
		}()
		go func() { _, _ = conn.Write(make([]byte, pieces*writeBytesMax)) }()
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Error(err)
		}
	})
}

func TestACallToADeadShareIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := make(chan error)
		defer close(hung)
		if err := watchStep(t.Context(), func() error { return <-hung }); !errors.Is(err, ErrNoAnswer) {
			t.Errorf("got %v", err)
		}
	})
	// A named pipe that has a silent writer hangs a read as such a share does.
	folder := t.TempDir()
	if err := syscall.Mkfifo(filepath.Join(folder, "a"), 0o600); err != nil {
		t.Fatal(err)
	}
	writer, err := os.OpenFile(filepath.Join(folder, "a"), os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	body, err := Folder(folder).Get(ctx, "a")
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	time.AfterFunc(50*time.Millisecond, cancel)
	if _, err := body.Read(make([]byte, 1)); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

// partTaker stands in for a server, and opens no connection. Each part takes it a while.
type partTaker struct {
	each      time.Duration
	bytes     int64
	completed bool
}

func (p *partTaker) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	switch query := r.URL.Query(); {
	case query.Has("uploads"):
		_, _ = reply.WriteString("<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("partNumber"):
		time.Sleep(p.each)
		n, _ := io.Copy(io.Discard, r.Body)
		p.bytes += n
	case r.Method == http.MethodPost:
		p.completed = true
		_, _ = reply.WriteString("<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
	}
	return reply.Result(), nil
}

// put stores two and a half parts under a server's name, and returns the source's longest wait.
func (p *partTaker) put(t *testing.T, server string) (longest time.Duration) {
	const size = partBytes * 5 / 2
	client, err := minio.NewCore(server, &minio.Options{Creds: credentials.NewStaticV4("k", "s", ""), Secure: true, Region: "r", Transport: p})
	if err == nil {
		err = (&bucket{client: *client, name: "bucket"}).Put(t.Context(), "a", func(w io.Writer) (err error) {
			piece := make([]byte, 4<<20) // as much as a socket may hold
			for i := 0; i < size/len(piece) && err == nil; i++ {
				began := time.Now()
				_, err = w.Write(piece)
				longest = max(longest, time.Since(began))
			}
			return err
		})
	}
	if err != nil || p.bytes != size || !p.completed {
		t.Errorf("the server has %+v, after %v", p, err)
	}
	return longest
}

func TestALargeObjectGoesToGoogleInParts(t *testing.T) {
	new(partTaker).put(t, "storage.googleapis.com") // the library goes by the name
}

func TestASlowStoreNeverHoldsItsSourceUpForAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if longest := (&partTaker{each: 10 * time.Minute}).put(t, "store.test"); longest >= time.Minute {
			t.Errorf("the source waited for %v", longest)
		}
	})
}
