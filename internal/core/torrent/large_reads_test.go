package torrent_test

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// narrowLink reaches a shard as another node does, which is refused a large reply.
type narrowLink struct {
	fsm.Caller
	shard *torrent.Shard
}

func (l narrowLink) Query(_ fsm.Group, query []byte) ([]byte, error) {
	reply := l.shard.Query(query)
	if len(reply) > 10<<20 {
		return nil, fsm.ErrUnavailable
	}
	return reply, nil
}

// swollen is an archive whose records each have so many bytes more.
type swollen struct {
	fsm.Archive
	padding []byte
}

func (a *swollen) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return a.Archive.Scan(from, to, func(key, value []byte) bool { return visit(key, append(bytes.Clone(value), a.padding...)) })
}

func TestAWindowOfAnySizeIsReadInParts(t *testing.T) {
	r := newRig(t, 60_000)
	r.trade(8)
	archive := &swollen{&r.archive, bytes.Repeat([]byte("a storm"), 3<<20)}
	link, request, admitted := narrowLink{shard: torrent.New(group, layout, r.policy, archive)}, &torrent.RecordedRequest{}, 0
	if err := link.shard.Restore(r.shard.Snapshot(nil)); err != nil {
		t.Fatal(err)
	}
	want, err := fsm.OpenReply(link.shard.Query(torrent.Recorded.Encode(request)))
	if _, refused := link.Query(group, torrent.Recorded.Encode(request)); err != nil || refused == nil {
		t.Fatalf("the page has %d bytes, and passes the link whole (%v)", len(want), err)
	}
	got, err := torrent.ReadRecorded(link, group, request, func() error { admitted++; return nil })
	if err != nil || admitted != 1 || !bytes.Equal(got, want) {
		t.Errorf("got %d of %d bytes, admitted %d times: %v", len(got), len(want), admitted, err)
	}
	anotherLeader := func() error {
		archive.padding[0]++
		return link.shard.Restore(r.shard.Snapshot(nil))
	}
	if _, err := torrent.ReadRecorded(link, group, request, anotherLeader); err == nil {
		t.Error("the parts of two different pages were joined")
	}
}
