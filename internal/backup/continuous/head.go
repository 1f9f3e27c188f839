package continuous

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
)

// A bucket may keep a version of the head for each write, and cap or slow down with those. The follower deletes them. If it may not,
// as under an object lock, it rotates the head: head.json says so once, and later heads go under names that keep changing.

const (
	// The head's old versions are dropped after so many attempts to write it.
	headsPerPruning = 8
	segmentsPerHead = 16
)

// wrapHead puts an encoded head beside its hash.
func wrapHead(head []byte) []byte {
	return fmt.Appendf(nil, "{\"sha256\":%q,\"head\":%s}\n", hashOf(head), head)
}

func (h *Head) write(w io.Writer, key SigningKey) error {
	text, err := key.encode(h, nil)
	if err == nil {
		_, err = w.Write(wrapHead(text))
	}
	return err
}

func readHeadAt(ctx context.Context, store objects.Store, name string) (*Head, error) {
	head := new(Head)
	_, err := get(ctx, store, name, func(r io.Reader) error {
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
	*h = Head{text: text}
	switch err := json.Unmarshal(text, h); {
	case h.Version != 0 && h.Version != formatVersion:
		return fmt.Errorf("the backup has format version %d, and this build reads version %d", h.Version, formatVersion)
	case err != nil || len(h.Writers) == 0:
		return errAltered
	}
	return nil
}

func (h *Head) rotatedFolder() string { return headsFolder + "/" + h.writer() }

// rotatedName rises with the writer and the segment.
func (h *Head) rotatedName() string {
	return fmt.Sprintf("%s/%010d.json", h.rotatedFolder(), h.Segment/segmentsPerHead)
}

// readHead returns the latest head of the writer of head.json.
func readHead(ctx context.Context, store objects.Store) (*Head, error) {
	root, err := readHeadAt(ctx, store, headName)
	if err != nil || !root.Rotates {
		return root, err
	}
	return readRotated(ctx, store, root)
}

func readRotated(ctx context.Context, store objects.Store, root *Head) (*Head, error) {
	var last string
	for object, err := range store.List(ctx, root.rotatedFolder()) {
		if err != nil {
			return root, err
		}
		last = object.Name
	}
	if last == "" {
		return root, nil
	}
	head, err := readHeadAt(ctx, store, last)
	if err == nil && head.Segment < root.Segment {
		return root, nil
	}
	return head, err
}

// lookAtHead is readHead without a listing, where the follower knows the name. It notes where the next head must go.
func (f *Follower) lookAtHead(ctx context.Context) (*Head, error) {
	root, err := readHeadAt(ctx, f.Store, headName)
	if err == nil || IsFault(err) {
		f.rotating = err == nil && root.Rotates && root.writer() == f.head.writer()
	}
	if err != nil || !root.Rotates {
		return root, err
	}
	if f.rotating {
		if own, err := readHeadAt(ctx, f.Store, f.head.rotatedName()); !errors.Is(err, fs.ErrNotExist) {
			return own, err
		}
	}
	return readRotated(ctx, f.Store, root)
}

func (f *Follower) nameFor(head *Head) string {
	if f.rotating {
		return head.rotatedName()
	}
	return headName
}

// dropOldHeads loses nothing, since every segment has a copy of its head.
func (f *Follower) dropOldHeads(ctx context.Context) {
	store, versioned := f.Store.(objects.Versioned)
	if f.headsToPruning--; !versioned || f.headsToPruning > 0 || f.mustRotate {
		return
	}
	f.headsToPruning = headsPerPruning
	if err := store.DropOldVersions(ctx, headName); err != nil && !errors.Is(err, objects.ErrNoAnswer) && ctx.Err() == nil {
		f.mustRotate = true
		f.Logger.Info("the bucket keeps versions that the follower cannot delete, so the head will go under changing names", "error", err)
	}
}

// listOldHeads returns the rotated names before a stored head's.
func listOldHeads(ctx context.Context, store objects.Store, head *Head) (names []string, _ error) {
	for object, err := range store.List(ctx, headsFolder) {
		if err != nil || object.Name >= head.rotatedName() {
			return names, err
		}
		names = append(names, object.Name)
	}
	return names, nil
}
