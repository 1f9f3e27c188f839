package continuous

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"time"

	"filippo.io/age"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	jsonBytesMax = 64 << 20
	// A store that fails is asked for an object so many times, with pauses that double, unless that takes over readsWaitMax.
	readsMax       = 6
	readPauseFirst = 100 * time.Millisecond
	readsWaitMax   = time.Minute
)

var (
	errAltered = errors.New("it is cut short or altered")
	// ErrWrongIdentity means that a sound object was encrypted to other keys.
	ErrWrongIdentity = errors.New("this identity is not among the backup's recipients")
)

// ObjectError says that an object cannot be used. Two reads have given the same wrong bytes, or have found it missing.
type ObjectError struct {
	Name string
	Err  error
}

func (e *ObjectError) Error() string {
	if errors.Is(e.Err, fs.ErrNotExist) {
		return e.Name + " is missing"
	}
	return e.Name + ": " + e.Err.Error()
}

func (e *ObjectError) Unwrap() error { return e.Err }

// digest makes the Ref of what is written to it.
type digest struct {
	hash  hash.Hash
	bytes int64
}

func newDigest() *digest { return &digest{hash: sha256.New()} }

func (d *digest) Write(p []byte) (int, error) {
	d.bytes += int64(len(p))
	return d.hash.Write(p)
}

func (d *digest) ref(name string) Ref { return Ref{name, d.bytes, hex.EncodeToString(d.hash.Sum(nil))} }

func hashOf(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func put(ctx context.Context, store objects.Store, name string, write func(io.Writer) error) (Ref, error) {
	written := newDigest()
	if err := store.Put(ctx, name, func(w io.Writer) error { return write(io.MultiWriter(w, written)) }); err != nil {
		return Ref{}, fmt.Errorf("writing %s: %w", name, err)
	}
	return written.ref(name), nil
}

func encrypt(w io.Writer, recipients []age.Recipient, write func(io.Writer) error) error {
	plain, err := age.Encrypt(w, recipients...)
	if err == nil {
		err = write(plain)
	}
	if err != nil {
		return err
	}
	return plain.Close()
}

// get passes an object to read, and returns what it was. That is zero unless it was read to its end.
// After a failure it starts again, so read must be ready for another call.
func get(ctx context.Context, store objects.Store, name string, read func(io.Reader) error) (Ref, error) {
	return getIf(ctx, store, name, func(Ref) bool { return true }, read)
}

// getChecked is get for an object whose hash is known. What read saw can be trusted only once it has returned nil.
func getChecked(ctx context.Context, store objects.Store, ref Ref, read func(io.Reader) error) error {
	_, err := getIf(ctx, store, ref.Name, func(found Ref) bool { return found == ref }, read)
	return err
}

func getIf(ctx context.Context, store objects.Store, name string, sound func(Ref) bool, read func(io.Reader) error) (Ref, error) {
	faulty := map[Ref]bool{} // in which the zero Ref stands for a missing object
	var failingSince time.Time
	for reads := 1; ; reads++ {
		found, err := getOnce(ctx, store, name, read)
		if found != (Ref{}) && !sound(found) {
			err = errAltered
		}
		switch conclusive := found != (Ref{}) || errors.Is(err, fs.ErrNotExist); {
		case err == nil:
			return found, nil
		case conclusive && faulty[found]:
			return found, &ObjectError{name, err}
		case reads == readsMax || reads > 1 && time.Since(failingSince) > readsWaitMax:
			if conclusive {
				err = errors.New("the store gave no answer twice")
			}
			return Ref{}, fmt.Errorf("reading %s: %w; that shows no damage, so try again", name, err)
		case conclusive:
			faulty[found] = true
		case !sleep.For(ctx, readPauseFirst<<(reads-1)):
			return Ref{}, ctx.Err()
		}
		if reads == 1 {
			failingSince = time.Now()
		}
	}
}

// getOnce reads an object to its end, also if read fails. The Ref is zero if the store failed.
func getOnce(ctx context.Context, store objects.Store, name string, read func(io.Reader) error) (Ref, error) {
	body, err := store.Get(ctx, name)
	if err != nil {
		return Ref{}, err
	}
	defer body.Close()
	seen := newDigest()
	source := &stickyReader{Reader: io.TeeReader(body, seen)}
	err = read(source)
	if unread := discard(source); unread != nil {
		return Ref{}, unread
	}
	return seen.ref(name), err
}

// stickyReader repeats its first error. After one, an HTTP body may look as if it had ended.
type stickyReader struct {
	io.Reader
	err error
}

func (r *stickyReader) Read(p []byte) (n int, _ error) {
	if r.err == nil {
		n, r.err = r.Reader.Read(p)
	}
	return n, r.err
}

func discard(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}

// IsFault reports whether an error is an ObjectError, and so a fault of the backup itself.
func IsFault(err error) bool {
	_, is := errors.AsType[*ObjectError](err)
	return is
}

// decrypting turns a reader of an object's contents into one of the object.
func decrypting(identities []age.Identity, read func(io.Reader) error) func(io.Reader) error {
	return func(r io.Reader) error {
		packed, err := age.Decrypt(r, identities...)
		if _, foreign := errors.AsType[*age.NoIdentityMatchError](err); foreign {
			return ErrWrongIdentity
		} else if err != nil {
			return err
		}
		return disk.Unpack(packed, read)
	}
}

func decodingJSON[T any](value *T) func(io.Reader) error {
	return func(r io.Reader) error {
		*value = *new(T)
		return json.NewDecoder(io.LimitReader(r, jsonBytesMax)).Decode(value)
	}
}
