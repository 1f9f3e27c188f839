package canary

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// RecordsMax bounds a torrent's records. A further member gets no canaries.
	RecordsMax = 2048
	// strangersMax bounds the other callers that a torrent remembers. Further ones are ignored.
	strangersMax = 64
	// drawsMax bounds the search for endpoints that no other member of the swarm has. The last draw only needs a pair of its own.
	drawsMax = 4
)

// Book is one torrent's canaries. It holds no member's address. Its zero value is empty.
type Book struct {
	shape     model.Shape
	salt      uint64
	records   []*record // in order of member
	strangers []stranger
	// byHost has one of the records of each address, or is nil. It is no part of a snapshot.
	byHost map[hostTag]*record
}

// Code implements codec.Value.
func (b *Book) Code(c *codec.Coder) {
	codec.Int(c, &b.shape.Size)
	codec.Int(c, &b.shape.PieceLength)
	codec.Uint(c, &b.salt)
	codec.SliceOf(c, &b.records, func(c *codec.Coder, r **record) {
		if c.Decoding() {
			*r = new(record)
		}
		(*r).Code(c)
	})
	codec.Slice(c, &b.strangers)
}

func (b *Book) position(member model.MemberID) (int, bool) {
	return slices.BinarySearchFunc(b.records, member, func(r *record, m model.MemberID) int { return cmp.Compare(r.member, m) })
}

func (b *Book) find(member model.MemberID) *record {
	if i, found := b.position(member); found {
		return b.records[i]
	}
	return nil
}

// Place draws canaries for the member that sends a, unless it has some, and reports whether it did.
// reaches says which machines' addresses the member can dial.
func (b *Book) Place(fleet *Fleet, a *model.Announce, at Moment, reaches func(netip.Addr) bool) bool {
	nowMs := at.NowMs
	i, found := b.position(a.Member)
	if found || len(b.records) >= RecordsMax {
		return false
	}
	seed := model.Mix(uint64(nowMs)) + model.Mix(uint64(a.Member)<<16|uint64(a.InfoHash[0])<<8|uint64(a.InfoHash[1]))
	posts, ok := b.drawUnused(fleet, seed, reaches)
	if !ok {
		return false
	}
	if len(b.records) == 0 {
		*b = Book{shape: model.Shape{Size: a.Terms.Size, PieceLength: a.Terms.PieceLength}, salt: model.Mix(fleet.secret + seed)}
	}
	left := min(a.Left, b.shape.Size)
	placed := &record{
		member: a.Member, host: tagOf(a.Addr.Addr(), b.salt), posts: posts,
		placedAtMs: nowMs, heardAtMs: nowMs, lacked: left, leastLeft: left, padding: a.Terms.Padding,
	}
	placed.price(&a.Terms, nowMs)
	if len(b.records) > 0 {
		placed.padding = max(placed.padding, b.records[0].padding)
	}
	if at.byStaff() {
		placed.run = run{client: clientOf(a), lacked: left, goal: left}
	}
	placed.shared = b.NoteNeighbour(a.Member, a.Addr.Addr())
	b.records, b.byHost[placed.host] = slices.Insert(b.records, i, placed), placed
	return true
}

// NotePadding takes the torrent's padding from any member's announce, since it may become known after a download.
func (b *Book) NotePadding(padding int64) {
	if len(b.records) > 0 && padding > b.records[0].padding {
		for _, r := range b.records {
			r.padding = padding
		}
	}
}

// NoteNeighbour reports whether a member is at the address of another member's record, and marks that.
func (b *Book) NoteNeighbour(member model.MemberID, addr netip.Addr) bool {
	if b.byHost == nil {
		b.byHost = make(map[hostTag]*record, len(b.records))
		for _, r := range b.records {
			b.byHost[r.host] = r
		}
	}
	r := b.byHost[tagOf(addr, b.salt)]
	if r == nil || r.member == member {
		return false
	}
	r.shared = true
	return true
}

// HasRoomForASeeder keeps the seeders' records in proportion to the leechers', even if all of a site's peers start at once.
func (b *Book) HasRoomForASeeder() bool {
	room := 1
	for _, r := range b.records {
		if r.lacked > 0 {
			room++
		} else {
			room--
		}
	}
	return room > 0
}

func (b *Book) drawUnused(fleet *Fleet, seed uint64, reaches func(netip.Addr) bool) (posts [2]post, ok bool) {
	overlaps := func(r *record) bool {
		return slices.Contains(posts[:], r.posts[0]) || slices.Contains(posts[:], r.posts[1])
	}
	for try := range uint64(drawsMax) {
		if posts, ok = fleet.draw(seed+try, reaches); !ok || !slices.ContainsFunc(b.records, overlaps) {
			return posts, ok
		}
	}
	return posts, b.ownerOf(&posts) == 0
}

func (b *Book) ownerOf(posts *[2]post) model.MemberID {
	for _, r := range b.records {
		if samePair(&r.posts, posts) {
			return r.member
		}
	}
	return 0
}

// Heard is what the counter has made of an announce.
type Heard struct {
	Downloaded int64
	// Stale says that a later announce has overtaken it, and Repeated that it may be a copy.
	Stale, Repeated bool
	// MadeAfterMs is a time after which its client is proven to have made it, or zero. Its arrival proves none.
	MadeAfterMs int64
}

// Hear notes an announce. It returns how much of its download has been charged already.
func (b *Book) Hear(a *model.Announce, heard Heard, at Moment) (prepaid int64) {
	b.NoteNeighbour(a.Member, a.Addr.Addr())
	r := b.find(a.Member)
	if r == nil {
		return 0
	}
	if afresh := a.Event == model.EventStarted && !heard.Stale && min(a.Left, r.leastLeft) >= b.shape.Size; afresh && r.seen(b.shape.Size) == 0 {
		r.restored = false // whatever shows from now on was fetched since
	}
	if a.Left < r.leastLeft && !r.own.called() {
		r.gainedAtMs, r.lastPieceMs = at.NowMs, at.NowMs
	}
	if at.byStaff() && !heard.Stale {
		r.follow(a, heard, b.shape.Size)
	}
	prepaid = r.report(a, heard.Downloaded, b.shape.Size, at)
	r.leastLeft = min(r.leastLeft, a.Left)
	if a.Terms.DownPercent.Millionths() < r.percent.Millionths() {
		r.price(&a.Terms, at.NowMs)
	}
	if !heard.Stale {
		again := r.stopped || at.NowMs > r.placedAtMs+at.Policy.GraceMs()
		r.restarted = r.restarted || again && a.Event == model.EventStarted
		r.heardAtMs, r.stopped, r.seenWhenHeard = at.NowMs, a.Event == model.EventStopped, r.seen(b.shape.Size)
	}
	return prepaid
}

// HearCounted is Hear for a download that has counted some time after its announce. Of that, a has only the member and the peer id.
func (b *Book) HearCounted(a *model.Announce, downloaded int64, at Moment) (prepaid int64) {
	if r := b.find(a.Member); r != nil {
		return r.report(a, downloaded, b.shape.Size, at)
	}
	return 0
}

// report adds a counted download, and returns how much of it has been charged already.
func (r *record) report(a *model.Announce, downloaded, size int64, at Moment) (prepaid int64) {
	if prepaid = min(r.prepaid, downloaded); at.byStaff() {
		prepaid = r.takeReport(a, downloaded, size)
		r.ordered = max(r.charged, r.ordered-r.covers(downloaded-prepaid, size))
	}
	r.reported, r.prepaid = model.Add(r.reported, downloaded), r.prepaid-prepaid
	return prepaid
}

// Listed returns the canaries for a member's peer list. One that has nothing more to see is zero.
func (b *Book) Listed(member model.MemberID) (endpoints [2]netip.AddrPort) {
	r := b.find(member)
	if r == nil || r.leastLeft == 0 && r.billed() > 0 {
		return endpoints
	}
	for i := range r.posts {
		if r.own[i].most < b.shape.Size {
			endpoints[i] = r.posts[i].endpoint
		}
	}
	return endpoints
}

// Machines returns the addresses of a member's canaries.
func (b *Book) Machines(member model.MemberID) []netip.Addr {
	if r := b.find(member); r != nil {
		return []netip.Addr{r.posts[0].endpoint.Addr(), r.posts[1].endpoint.Addr()}
	}
	return nil
}

// Expects returns the torrent's shape, and reports whether one of a machine's canaries was placed or has seen a piece since a time.
func (b *Book) Expects(host model.HostID, sinceMs int64) (model.Shape, bool) {
	return b.shape, slices.ContainsFunc(b.records, func(r *record) bool {
		return r.activeAtMs() >= sinceMs && (r.posts[0].host == host || r.posts[1].host == host)
	})
}

// Sight takes a machine's word of a caller.
func (b *Book) Sight(s model.Sighting, at Moment) {
	s.FirstBytes, s.LastBytes = min(s.FirstBytes, b.shape.Size), min(s.LastBytes, b.shape.Size)
	caller, called, known := tagOf(s.Caller, b.salt), post{s.Host, s.Endpoint}, false
	for _, r := range b.records {
		if r.host != caller {
			continue
		}
		known = true
		i := slices.Index(r.posts[:], called)
		if i < 0 {
			r.shared = true
			continue
		}
		before := r.own[i].most
		if r.own[i].add(&s); r.own[i].most > before {
			r.noteGain(&s, at.NowMs)
		}
		if at.byStaff() {
			b.recountLeaked(r)
		}
	}
	if !known {
		b.sightStranger(caller, called, &s, at)
	}
}

func (r *record) noteGain(s *model.Sighting, nowMs int64) {
	r.gainedAtMs, r.lastPieceMs = nowMs, max(r.lastPieceMs, min(s.ToMs, nowMs))
}

// sightStranger traces a caller to the member whose two endpoints it has called, if it has called no others.
func (b *Book) sightStranger(caller hostTag, called post, sighting *model.Sighting, at Moment) {
	i := slices.IndexFunc(b.strangers, func(s stranger) bool { return s.host == caller })
	if i < 0 {
		if i = len(b.strangers); i >= strangersMax {
			return
		}
		b.strangers = append(b.strangers, stranger{host: caller})
	}
	s := &b.strangers[i]
	before, paired := s.calls.gained(), s.calls.called()
	s.add(called, sighting)
	if s.calledAtMs = at.NowMs; !paired && s.calls.called() {
		s.owner = b.ownerOf(&s.posts)
	}
	r := b.find(s.owner)
	switch {
	case r == nil || !samePair(&r.posts, &s.posts):
		return
	case s.scans:
		r.leaked, s.owner = r.leaked-before, 0
	case s.calls.gained() > before:
		r.leaked = model.Add(r.leaked, s.calls.gained()-before)
		r.noteGain(sighting, at.NowMs)
	}
	if at.byStaff() {
		b.recountLeaked(r)
	}
}

// Expire drops what is old, and reports whether nothing is left.
func (b *Book) Expire(at Moment) (empty bool) {
	b.drop(func(r *record) bool { return r.expired(b.shape.Size, at) })
	b.strangers = slices.DeleteFunc(b.strangers, func(s stranger) bool {
		return b.find(s.owner) == nil && s.calledAtMs < at.intervalsAgo(settledIntervals)
	})
	return len(b.records) == 0
}

// NoteRestore forgets the downloads that were under way at a backup, and were no case yet. Their members may have reported the rest to the lost cluster.
func (b *Book) NoteRestore() {
	for _, r := range b.records {
		r.restored = r.restored || r.charged|r.told[0] == 0 && min(r.gap, r.unseen(b.shape.Size)) > 0
	}
	b.drop(func(r *record) bool { return r.charged == 0 && min(r.gap, r.told[0]) == 0 && !r.restored })
}

// Erase forgets a member.
func (b *Book) Erase(member model.MemberID) {
	b.drop(func(r *record) bool { return r.member == member })
}

func (b *Book) drop(selects func(*record) bool) {
	if slices.ContainsFunc(b.records, selects) {
		b.records, b.byHost = slices.DeleteFunc(b.records, selects), nil
	}
}
