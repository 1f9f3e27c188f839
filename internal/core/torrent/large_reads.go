package torrent

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// These read what is too large for one reply. Nodes below feature level 3 do not know them.
var (
	// ListPeers pages through live peers. One that is live throughout is on some page, and may be on two.
	ListPeers = fsm.Query(180, (*Shard).listPeers).Since(model.Level3)

	readRecordedPart = fsm.Query(181, (*Shard).recordedPart).Since(model.Level3)
)

// PeerListing selects a torrent's peers or, if Member is set, that member's in the shard.
type PeerListing struct {
	Member model.MemberID
	// InfoHash is the torrent or, for a member, the first that is still to be read.
	InfoHash model.InfoHash
	// Unread is how many of the torrent's records are still to be read, or zero for all. They are read from
	// the last to the first, and a record only ever moves towards the first, so none slips behind the reader.
	Unread int
}

// Code implements codec.Value.
func (l *PeerListing) Code(c *codec.Coder) {
	l.Member.Code(c)
	l.InfoHash.Code(c)
	codec.Int(c, &l.Unread)
}

// PeerPageRequest is ListPeers' request.
type PeerPageRequest struct {
	PeerListing
	// Limit, from feature level 4, ends a member's page sooner than PeersPageMax unless it is zero.
	Limit int
}

// Code implements codec.Value.
func (r *PeerPageRequest) Code(c *codec.Coder) {
	r.PeerListing.Code(c)
	if codec.Tail(c, r.Limit != 0) {
		codec.Int(c, &r.Limit)
	}
}

// PeerListPage is ListPeers' reply.
type PeerListPage struct {
	Peers []identity.Peer
	Next  *PeerListing // nil after the last page
}

// Code implements codec.Value.
func (p *PeerListPage) Code(c *codec.Coder) {
	codec.Slice(c, &p.Peers)
	codec.Optional(c, &p.Next)
	codeUserAgents(c, p.Peers)
}

func (s *Shard) listPeers(r *PeerPageRequest) (page PeerListPage, _ error) {
	add := func(sw *swarms.Swarm, p *swarms.Peer) {
		page.Peers = append(page.Peers, s.registry.DescribeLive(sw, p))
	}
	if r.Member != 0 {
		// A page ends between two swarms, since a member has few listed peers in each.
		limit := min(cmp.Or(max(0, r.Limit), PeersPageMax), PeersPageMax)
		for n, hash := range s.swarms.TorrentsOf(r.Member, r.InfoHash, limit+1) {
			if n == limit || len(page.Peers) >= limit {
				page.Next = &PeerListing{Member: r.Member, InfoHash: hash}
				break
			}
			s.swarms.Settle(0)
			sw := s.swarms.Find(hash)
			for p := range sw.ListedPeers(r.Member) {
				add(sw, p)
			}
		}
		return page, nil
	}
	sw := s.swarms.Find(r.InfoHash)
	if sw == nil {
		return page, nil
	}
	unread := sw.Len()
	if r.Unread > 0 {
		unread = min(unread, r.Unread)
	}
	for ; unread > 0 && len(page.Peers) < PeersPageMax; unread-- {
		if p := sw.At(int32(unread - 1)); p.Listed() {
			add(sw, p)
		}
	}
	if unread > 0 {
		page.Next = &PeerListing{InfoHash: r.InfoHash, Unread: unread}
	}
	return page, nil
}

// recordedPartBytes passes a link of 100 Mbit/s well within the time that a query has.
const recordedPartBytes = 8 << 20

type recordedPartRequest struct {
	RecordedRequest
	offset uint64
}

func (r *recordedPartRequest) Code(c *codec.Coder) {
	r.RecordedRequest.Code(c)
	codec.Uint(c, &r.offset)
}

// recordedPart is a stretch of an encoded RecordedPage, with the size and checksum of the whole.
type recordedPart struct {
	total, sum uint64
	bytes      []byte
}

func (p *recordedPart) Code(c *codec.Coder) {
	codec.Uint(c, &p.total)
	codec.Uint(c, &p.sum)
	codec.Borrowed(c, &p.bytes)
}

// largePage is the page that is being read in parts, which would otherwise be read whole for each.
type largePage struct {
	request, whole []byte
	sum            uint32
}

func (s *Shard) recordedPart(r *recordedPartRequest) (recordedPart, error) {
	page, request := s.largePage, codec.Encode(&r.RecordedRequest)
	if r.offset == 0 || !bytes.Equal(request, page.request) {
		stored, err := s.sealer.Recorded(&r.RecordedRequest)
		if err != nil {
			return recordedPart{}, err
		}
		whole := codec.Encode(&stored)
		page = largePage{request, whole, crc32.ChecksumIEEE(whole)}
	}
	rest := page.whole[min(r.offset, uint64(len(page.whole))):]
	if len(rest) > recordedPartBytes {
		rest, s.largePage = rest[:recordedPartBytes], page
	} else if r.offset > 0 {
		s.largePage = largePage{}
	}
	return recordedPart{uint64(len(page.whole)), uint64(page.sum), rest}, nil
}

// ReadRecorded returns Recorded's page, still encoded, however large its last window is.
// It calls admit before it reads more than one part, and gives up if that fails.
func ReadRecorded(caller fsm.Caller, shard fsm.Group, request *RecordedRequest, admit func() error) ([]byte, error) {
	first, err := readRecordedPart.Call(caller, shard, &recordedPartRequest{RecordedRequest: *request})
	if err != nil || uint64(len(first.bytes)) == first.total {
		return first.bytes, err
	}
	if err := admit(); err != nil {
		return nil, err
	}
	whole := append(make([]byte, 0, first.total), first.bytes...)
	for uint64(len(whole)) < first.total {
		part, err := readRecordedPart.Call(caller, shard, &recordedPartRequest{*request, uint64(len(whole))})
		if err != nil {
			return nil, err
		}
		if part.total != first.total || part.sum != first.sum {
			return nil, fmt.Errorf("%w: the recorded windows changed while they were read", fsm.ErrUnavailable)
		}
		whole = append(whole, part.bytes...)
	}
	return whole, nil
}
