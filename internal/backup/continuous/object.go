package continuous

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"

	"filippo.io/age"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
)

const jsonBytesMax = 64 << 20

var (
	errAltered = errors.New("it is cut short or altered")
	// ErrWrongIdentity means that a sound object was encrypted to other keys.
	ErrWrongIdentity = errors.New("this identity is not among the backup's recipients")
)

// ObjectError says that an object cannot be used.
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

// get reads an object to its end, also if read fails, and returns what it was. That is zero if the store failed.
func get(ctx context.Context, store objects.Store, name string, read func(io.Reader) error) (Ref, error) {
	body, err := store.Get(ctx, name)
	if err != nil {
		return Ref{}, &ObjectError{name, err}
	}
	defer body.Close()
	defer context.AfterFunc(ctx, func() { _ = body.Close() })() // which fails the next read
	seen := newDigest()
	err = read(io.TeeReader(body, seen))
	if _, unread := io.Copy(seen, body); unread != nil {
		return Ref{}, &ObjectError{name, cmp.Or(ctx.Err(), unread)}
	}
	if err != nil {
		err = &ObjectError{name, err}
	}
	return seen.ref(name), err
}

// getChecked is get for an object whose hash is known. What read saw can be trusted only once it has returned nil.
func getChecked(ctx context.Context, store objects.Store, ref Ref, read func(io.Reader) error) error {
	found, err := get(ctx, store, ref.Name, read)
	if found != ref && found != (Ref{}) {
		return &ObjectError{ref.Name, errAltered}
	}
	return err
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

func decodingJSON(value any) func(io.Reader) error {
	return func(r io.Reader) error { return json.NewDecoder(io.LimitReader(r, jsonBytesMax)).Decode(value) }
}

// wrapHead puts an encoded head beside its hash.
func wrapHead(head []byte) []byte {
	return fmt.Appendf(nil, "{\"sha256\":%q,\"head\":%s}\n", hashOf(head), head)
}

func writeHead(ctx context.Context, store objects.Store, head *Head) error {
	text, err := json.Marshal(head)
	if err != nil {
		return err
	}
	return objects.PutBytes(ctx, store, headName, wrapHead(text))
}

func readHead(ctx context.Context, store objects.Store) (*Head, error) {
	head := new(Head)
	_, err := get(ctx, store, headName, func(r io.Reader) error {
		text, err := io.ReadAll(io.LimitReader(r, jsonBytesMax))
		if err != nil {
			return err
		}
		var wrapped struct {
			Head json.RawMessage `json:"head"`
		}
		if json.Unmarshal(text, &wrapped) != nil || string(wrapHead(wrapped.Head)) != string(text) {
			return errAltered
		}
		return head.decode(wrapped.Head)
	})
	return head, err
}

func (h *Head) decode(text []byte) error {
	switch err := json.Unmarshal(text, h); {
	case h.Version != 0 && h.Version != formatVersion:
		return fmt.Errorf("the backup has format version %d, and this build reads version %d", h.Version, formatVersion)
	case err != nil || len(h.Writers) == 0:
		return errAltered
	}
	return nil
}
