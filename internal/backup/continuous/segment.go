package continuous

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Up to segmentsAheadMax are fetched at once, which hides a bucket's latency, but only about aheadBytesMax of entries.
const segmentsAheadMax, aheadBytesMax = 32, 128 << 20

// aheadAfter returns how many to fetch at once after a segment, taking the next ones to be like it.
func aheadAfter(ahead int, last *Segment) int {
	bytes := 1
	for i := 0; last != nil && i < len(last.Excerpts); i++ {
		for j := range last.Excerpts[i].Entries {
			bytes += last.Excerpts[i].Entries[j].Bytes()
		}
	}
	return max(1, min(ahead+1, segmentsAheadMax, aheadBytesMax/bytes))
}

// Segment is what the groups committed between two requests.
type Segment struct {
	// Head is the backup's once it had this segment, so a lost head can be replaced.
	Head     Head
	Excerpts codec.List[replica.Excerpt, *replica.Excerpt]
}

func (s *Segment) seal(to Recipients, key SigningKey) ([]byte, error) {
	excerpts := codec.Encode(&s.Excerpts)
	head, err := key.encode(&s.Head, excerpts)
	if err != nil {
		return nil, err
	}
	var sealed bytes.Buffer
	err = encrypt(&sealed, to.keys, func(w io.Writer) error {
		return disk.Pack(w, func(w io.Writer) error {
			return errors.Join(disk.WriteRecord(w, head), disk.WriteRecord(w, excerpts))
		})
	})
	return sealed.Bytes(), err
}

func (s *Segment) read(r io.Reader, keys *Keys) error {
	*s = Segment{}
	head, err := disk.ReadRecord(r, nil, jsonBytesMax)
	if err != nil {
		return err
	}
	excerpts, err := disk.ReadRecord(r, nil, cluster.LogsBytesMax)
	if err := cmp.Or(err, s.Head.decode(head)); err != nil {
		return err
	}
	if !keys.accepts(&s.Head, excerpts) {
		return ErrNotSigned
	}
	return codec.Decode(excerpts, &s.Excerpts)
}

// fetched is a segment whose hash has not been compared yet.
type fetched struct {
	*Segment
	ref Ref
	err error
}

func (r *Reader) fetchSegment(ctx context.Context, name string) fetched {
	f := fetched{Segment: new(Segment)}
	f.ref, f.err = get(ctx, r.store, name, decrypting(r.keys.Identities, func(plain io.Reader) error { return f.read(plain, &r.keys) }))
	number, _ := segmentNumber(name)
	switch wasRead := f.ref != (Ref{}); {
	case f.err != nil && wasRead:
		f.err = &ObjectError{name, errAltered}
	case f.err == nil && f.Head.Segment != number:
		f.err = &ObjectError{name, fmt.Errorf("it holds segment %d", f.Head.Segment)}
	case f.err == nil && f.Head.segmentName(number) != name:
		f.err = &ObjectError{name, errors.New("it is another follower's")}
	}
	return f
}

// Segments yields those from one number through another, each once the next has vouched for it.
// A damaged one comes as an error, and vouches for nothing. The one before it then has only age's own check.
func (r *Reader) Segments(ctx context.Context, from, through uint64) iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		var fetching sync.WaitGroup
		defer fetching.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var coming []chan fetched
		unasked, last := from, min(through+1, r.Head.Segment)
		ahead := 2
		next := func() fetched {
			for ; unasked <= last && len(coming) < ahead; unasked++ {
				result, name := make(chan fetched, 1), r.Head.segmentName(unasked)
				fetching.Go(func() { result <- r.fetchSegment(ctx, name) })
				coming = append(coming, result)
			}
			if len(coming) == 0 {
				return fetched{Segment: &Segment{Head: *r.Head}}
			}
			first := <-coming[0]
			coming, ahead = coming[1:], aheadAfter(ahead, first.Segment)
			return first
		}
		for number, current := from, next(); number <= through; number++ {
			following := next()
			if current.err == nil && following.err == nil && following.Head.SHA256 != current.ref.SHA256 {
				current.err = &ObjectError{current.ref.Name, errAltered}
			}
			if !yield(current.Segment, current.err) {
				return
			}
			current = following
		}
	}
}
