package objects

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

// Folder is a Store in a local directory, which the first Put makes.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// Put implements Store.
func (f Folder) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	path := f.path(name)
	dir := filepath.Dir(path)
	if err := makeDurably(dir); err != nil {
		return err
	}
	temp, err := os.CreateTemp(dir, filepath.Base(path)+".*"+disk.TempSuffix)
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name()) // it has its own name by then, unless something has failed
	if err := cmp.Or(write(temp), temp.Sync(), temp.Close(), ctx.Err()); err != nil {
		return err
	}
	if err := os.Rename(temp.Name(), path); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, dir)
}

func makeDurably(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDurably(filepath.Dir(dir)); err != nil {
		return err
	}
	return disk.MakeDir(vfs.Default, dir)
}

// Get implements Store.
func (f Folder) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.DirFS(string(f)).Open(name) // which refuses a name that leads outside
}

// List implements Store.
func (f Folder) List(_ context.Context, folder string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		if err := fs.WalkDir(os.DirFS(string(f)), folder, func(name string, entry fs.DirEntry, err error) error {
			var info fs.FileInfo
			if err == nil {
				info, err = entry.Info()
			}
			switch {
			case errors.Is(err, fs.ErrNotExist):
				return nil
			case err == nil && !info.IsDir() && !yield(Object{name, info.Size()}, nil):
				return fs.SkipAll
			}
			return err
		}); err != nil {
			yield(Object{}, err)
		}
	}
}

// Delete implements Store.
func (f Folder) Delete(ctx context.Context, name string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if strings.Contains(name, "/") {
		_ = os.Remove(filepath.Dir(f.path(name))) // which fails while it holds more
	}
	return nil
}
