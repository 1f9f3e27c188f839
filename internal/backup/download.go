package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

// downloadsMax is how often a backup is begun that keeps breaking off.
const downloadsMax = 3

// Download fetches a backup into a new file, as Create does.
func Download(ctx context.Context, cluster *client.Client, path string, check func(temp string) error) error {
	return Create(path, func(temp *os.File) (err error) {
		// The client's own time for retries counts from the start, and a backup may outlast it.
		for range downloadsMax {
			var again bool
			if again, err = fetch(ctx, cluster, temp); !again || !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
				break
			}
		}
		return err
	}, check)
}

// fetch also reports whether a node began to send, and did not end by giving up after all its patience.
func fetch(ctx context.Context, cluster *client.Client, file *os.File) (again bool, _ error) {
	var localErr error
	err := cluster.Stream(ctx, http.MethodGet, "/v1/backup?confirm", "", nil, func(body io.Reader) error {
		again = true
		began, size := time.Now(), int64(0)
		err := file.Truncate(0) // a node that broke off may have left a part
		if err == nil {
			size, err = io.Copy(disk.WritingBack(file), body)
		}
		if _, local := errors.AsType[*fs.PathError](err); local {
			localErr = err
			return nil // another node would not help
		}
		if reason := failureIn(file, size); err != nil && reason != "" {
			again = time.Since(began) < retryFor
			return errors.New(reason)
		}
		return err
	})
	return again, errors.Join(err, localErr)
}

// failureIn returns the reason that a node has put at the end of a part of a backup, if any.
func failureIn(file *os.File, size int64) string {
	const reasonBytesMax = 4 << 10
	end := make([]byte, min(size, reasonBytesMax))
	_, _ = file.ReadAt(end, size-int64(len(end))) // without it the failure is only less clear
	_, reason, _ := strings.Cut(string(end), failureMark)
	return reason
}

// Create writes a new private file. That gets its name only once it is whole, has
// passed check, and is on the disk.
func Create(path string, write func(*os.File) error, check func(temp string) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	temp, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+disk.TempSuffix)
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name()) // the file may have its own name by then
	if err = errors.Join(write(temp), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := check(temp.Name()); err != nil {
		return err
	}
	if err := giveName(temp.Name(), path); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, filepath.Dir(path))
}

// giveName fails if the name is taken, which a rename would not.
func giveName(temp, path string) error {
	err := os.Link(temp, path)
	if err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	// Some file systems for backups, such as exFAT, have no links. There the name is taken first.
	taken, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(taken.Close(), os.Rename(temp, path))
}
