package objects

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

// Folder is a Store in a local directory, which the first Put makes.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// Put implements Store. It fails if a disk is mounted on the folder, or taken from it, once write has begun.
func (f Folder) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	dir := filepath.Dir(f.path(name))
	temp, err := watch(ctx, func() (*os.File, error) {
		if err := makeDurably(dir); err != nil {
			return nil, err
		}
		return os.CreateTemp(dir, path.Base(name)+".*"+disk.TempSuffix)
	})
	if err != nil {
		return err
	}
	buffered, anyway := bufio.NewWriterSize(watchedWriter{ctx, temp}, syncEveryBytes), context.WithoutCancel(ctx)
	if err = write(buffered); err == nil {
		err = buffered.Flush()
	}
	if err = cmp.Or(err, watchStep(anyway, temp.Close)); err == nil {
		err = watchStep(ctx, func() error { return os.Rename(temp.Name(), f.path(name)) })
	}
	if err != nil {
		_ = watchStep(anyway, func() error { return os.Remove(temp.Name()) }) // nothing refers to it
		return err
	}
	return watchStep(anyway, func() error { return disk.SyncDir(vfs.Default, dir) })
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
	file, err := watch(ctx, func() (fs.File, error) { return os.DirFS(string(f)).Open(name) }) // which refuses a name that leads outside
	if err != nil {
		return nil, err
	}
	return &watchedReader{ctx: ctx, file: file}, nil
}

// List implements Store.
func (f Folder) List(ctx context.Context, folder string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		if err := f.walk(ctx, folder, yield); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.SkipAll) {
			yield(Object{}, err)
		}
	}
}

// walk passes over what is deleted meanwhile.
func (f Folder) walk(ctx context.Context, name string, yield func(Object, error) bool) error {
	info, err := watch(ctx, func() (fs.FileInfo, error) { return os.Stat(f.path(name)) })
	if err != nil {
		return err
	}
	if !info.IsDir() {
		if !yield(Object{name, info.Size()}, nil) {
			return fs.SkipAll
		}
		return nil
	}
	entries, err := watch(ctx, func() ([]fs.DirEntry, error) { return os.ReadDir(f.path(name)) })
	for _, entry := range entries {
		if err := f.walk(ctx, path.Join(name, entry.Name()), yield); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return err
}

// Delete implements Store.
func (f Folder) Delete(ctx context.Context, name string) error {
	return watchStep(ctx, func() error {
		if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if strings.Contains(name, "/") {
			_ = os.Remove(filepath.Dir(f.path(name))) // which fails while it holds more
		}
		return nil
	})
}
