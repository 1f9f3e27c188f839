package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/backup/objects"
)

// ErrNoBackup means that a store has no part of a continuous backup.
var ErrNoBackup = errors.New("there is no continuous backup here")

// ErrNoSigningKey means that nothing could tell a backup from a forgery.
var ErrNoSigningKey = errors.New("the key file has no signing key, so anyone who can write to the store may have made this backup")

var errOldHead = errors.New("it is older than the segments beside it")

// Reader is a backup as it was when it was opened. A follower may go on writing meanwhile.
type Reader struct {
	Head *Head
	// Bases are those whose manifests can be reached, oldest first.
	Bases []*Base
	// Faults are those of the head and the manifests.
	Faults []error

	store  objects.Store
	keys   Keys
	damage damage
}

// Open reads the head and the manifests. If the head is lost, it takes the copy in the newest segment, and notes a fault.
func Open(ctx context.Context, store objects.Store, keys Keys) (*Reader, error) {
	r := &Reader{store: store, keys: keys}
	if len(keys.Signing) == 0 && !keys.AllowUnsigned {
		return nil, ErrNoSigningKey
	}
	var fault error
	if r.Head, _, fault = readCurrentHead(ctx, store); fault != nil {
		if !IsFault(fault) {
			return nil, fault
		}
		r.Faults = append(r.Faults, fault)
		if err := r.recoverHead(ctx); err != nil && !IsFault(err) && errors.Is(fault, fs.ErrNotExist) {
			return nil, err
		} else if err != nil {
			return nil, fault
		}
	} else if !keys.accepts(r.Head, nil) {
		return nil, fmt.Errorf("%s: %w", headName, ErrNotSigned)
	}
	if r.Bases, fault = (catalog{}).read(ctx, store, r.Head); fault != nil {
		if !IsFault(fault) {
			return nil, fault
		}
		r.Faults = append(r.Faults, fault)
		if err := r.recoverBases(ctx); err != nil {
			return nil, err
		}
	}
	if len(r.Bases) == 0 {
		return nil, cmp.Or(fault, errors.New("the backup has no restore point yet, since its first base is not complete"))
	}
	return r, nil
}

// Authentic reports whether the Reader accepts only what was signed.
func (r *Reader) Authentic() bool { return !r.keys.AllowUnsigned }

// readCurrentHead returns a head with errOldHead if it was put back, or arrived late. A follower is never
// more than one segment ahead of its head. beyond has the highest number and writer among such segments.
func readCurrentHead(ctx context.Context, store objects.Store) (_ *Head, beyond Writer, _ error) {
	head, err := readHead(ctx, store)
	if err != nil {
		return nil, beyond, err
	}
	var later []Writer
	for next := head.Segment + 2; ; {
		folder := next / segmentsPerFolder
		for object, err := range store.List(ctx, fmt.Sprintf("%s/%06d", logFolder, folder)) {
			if err != nil {
				return nil, beyond, err
			}
			if number, _ := segmentNumber(object.Name); number > head.Segment {
				later, next = append(later, Writer{segmentWriter(object.Name), number}), max(next, number+1)
			}
		}
		if next/segmentsPerFolder == folder {
			break
		}
	}
	if head, err = readHead(ctx, store); err != nil {
		return nil, beyond, err
	}
	for _, w := range later {
		// The head's own writer has replaced those of earlier ones.
		if w.FromSegment > head.Segment+1 && w.Name >= head.writer() {
			beyond, err = Writer{max(beyond.Name, w.Name), max(beyond.FromSegment, w.FromSegment)}, &ObjectError{headName, errOldHead}
		}
	}
	return head, beyond, err
}

// recoverHead takes the latest among the writers' last segments. After a late head, an earlier writer's numbers may be the higher.
func (r *Reader) recoverHead(ctx context.Context) error {
	var highest string
	lastOf := map[string]string{}
	for object, err := range r.store.List(ctx, logFolder) {
		if err != nil {
			return err
		}
		if _, isSegment := segmentNumber(object.Name); isSegment && strings.HasSuffix(object.Name, ".age") {
			highest, lastOf[segmentWriter(object.Name)] = object.Name, object.Name
		}
	}
	if highest == "" {
		return ErrNoBackup
	}
	var latest fetched
	for _, writer := range slices.Sorted(maps.Keys(lastOf)) {
		if writer < segmentWriter(highest) {
			continue
		}
		last := r.fetchSegment(ctx, lastOf[writer])
		if last.err != nil {
			return last.err
		}
		if latest.Segment == nil || last.Head.MomentMs >= latest.Head.MomentMs {
			latest = last
		}
	}
	r.Head = &latest.Head
	r.Head.SHA256 = latest.ref.SHA256
	return nil
}

// recoverBases adds the bases behind a lost manifest. The last segment from before that base links to them too.
func (r *Reader) recoverBases(ctx context.Context) error {
	lost := r.Head.Base.Number - uint64(len(r.Bases))
	var before *Head
	for low, high := uint64(1), r.Head.Segment; low <= high; {
		middle := (low + high) / 2
		switch f := r.fetchSegment(ctx, r.Head.segmentName(middle)); {
		case f.err != nil && !IsFault(f.err):
			return f.err
		case f.err != nil || f.Head.Base == nil: // as one that has expired
			low = middle + 1
		case f.Head.Base.Number < lost:
			before, low = &f.Head, middle+1
		default:
			high = middle - 1
		}
	}
	if before == nil {
		return nil
	}
	// Unless their run had ended, it is the lost base's.
	link, end := r.Head.Base, r.Head.Mark
	if len(r.Bases) > 0 {
		link, end = r.Bases[0].Previous, r.Bases[0].End
	}
	before.Mark, before.FirstBase = *cmp.Or(link.End, &end), r.Head.FirstBase
	earlier, fault := catalog{}.read(ctx, r.store, before)
	if r.Bases = append(earlier, r.Bases...); !IsFault(fault) {
		return fault
	}
	r.Faults = append(r.Faults, fault)
	return nil
}

// Read passes an object's contents to read, again from the start if the store fails. What that saw can be trusted only once Read has returned nil.
func (r *Reader) Read(ctx context.Context, ref Ref, read func(io.Reader) error) error {
	err := getChecked(ctx, r.store, ref, decrypting(r.keys.Identities, read))
	if errors.Is(err, ErrWrongIdentity) {
		return ErrWrongIdentity
	}
	return err
}

// BasesFor returns those that restore a moment, newest first.
func (r *Reader) BasesFor(momentMs int64) (bases []*Base, _ error) {
	for _, base := range slices.Backward(r.Bases) {
		if base.FromMs <= momentMs && momentMs <= base.End.MomentMs {
			bases = append(bases, base)
		}
	}
	if len(bases) == 0 {
		return nil, r.Lacks(FormatMoment(momentMs))
	}
	return bases, nil
}

// wholeMomentAgeMsMax is how much is given up for a moment that every group has. It is chosen, so that a disaster loses at most 5 s.
const wholeMomentAgeMsMax = 3000

// LastMomentMs returns the moment that is restored unless another is chosen. Machines seldom die
// together, so the last segments may lack some groups.
func (r *Reader) LastMomentMs() int64 {
	base, wholeMs := r.Bases[len(r.Bases)-1], r.Head.storedMs()
	if wholeMs >= max(base.FromMs, base.End.MomentMs-wholeMomentAgeMsMax) {
		return min(wholeMs, base.End.MomentMs)
	}
	return base.End.MomentMs
}

// catalog keeps the manifests that have been read.
type catalog map[Ref]*Base

// read returns the bases that a head keeps, oldest first, and forgets all others. With an error it has those after the damage.
func (c catalog) read(ctx context.Context, store objects.Store, head *Head) (bases []*Base, err error) {
	kept, end := catalog{}, head.Mark
	for link := head.Base; link != nil && link.Number >= head.FirstBase; {
		base := c[link.Ref]
		if base == nil {
			base = new(Base)
			if err = getChecked(ctx, store, link.Ref, decodingJSON(base)); err != nil {
				break
			}
		}
		end = *cmp.Or(link.End, &end)
		base.End, kept[link.Ref] = end, base
		bases, link = append(bases, base), base.Previous
	}
	clear(c)
	maps.Copy(c, kept)
	slices.Reverse(bases)
	return bases, err
}
