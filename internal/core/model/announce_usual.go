package model

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Decode fills a from all of an encoding. page is working memory.
func (a *Announce) Decode(encoding []byte, page *codec.Page) error {
	if *a = (Announce{}); page.Load(encoding) && a.readUsual(page) == uint(len(encoding)) {
		return nil
	}
	*a = Announce{}
	c := codec.Decoder(encoding)
	a.Code(&c)
	return c.Finish()
}

// The flags of an encoded announce, in the order of Announce.Code.
const (
	announceWantsPeerIDs = 1 << iota
	_
	_
	announceNamed
	announceAuthorized
	_
	announceAddressed
	announceReturns
	_
	announcePadded
	announceRevised

	announceUsual = announceWantsPeerIDs | announceNamed | announceAuthorized | announceAddressed | announceReturns | announcePadded | announceRevised
)

// unusual is a position past every encoding.
const unusual = codec.PageBytes + 1

// readUsual is Code for the parts that nearly all announces keep to. It takes a zero Announce, and returns where the encoding ends.
func (a *Announce) readUsual(p *codec.Page) (end uint) {
	member, at := p.Uint(0)
	names := p.Bytes(at)
	a.Member, a.InfoHash, a.PeerID = MemberID(member), InfoHash(names[:]), PeerID(names[len(a.InfoHash):])
	a.Key, at = p.Hash(at + uint(len(a.InfoHash)+len(a.PeerID)))
	var ip netip.Addr
	switch raw := p.Bytes(at); raw[0] {
	case 4:
		ip, at = netip.AddrFrom4([4]byte(raw[1:])), at+1+4
	case 16:
		ip, at = netip.AddrFrom16([16]byte(raw[1:])), at+1+16
	default:
		return unusual
	}
	port, at := p.Uint(at)
	a.Addr, a.Event = netip.AddrPortFrom(ip, uint16(port)), Event(p.Byte(at))
	a.Uploaded, at = p.Int(at + 1)
	a.Downloaded, at = p.Int(at)
	a.Left, at = p.Int(at)
	a.Corrupt, at = p.Int(at)
	a.Seq, at = p.Uint(at)
	a.Terms.Size, at = p.Int(at)
	a.Terms.PieceLength, at = p.Int(at)
	up, at := p.Uint(at)
	down, at := p.Uint(at)
	want, at := p.Uint(at)
	flags, at := p.Uint(at)
	if (port|want)>>16 != 0 || a.Event > EventPaused || flags&^announceUsual != 0 {
		return unusual
	}
	a.Terms.UpPercent, a.Terms.DownPercent, a.NumWant, a.WantPeerIDs = Percent(up), Percent(down), uint16(want), flags&announceWantsPeerIDs != 0
	if flags&announceNamed != 0 {
		if a.UserAgent.length = p.Byte(at); a.UserAgent.length > UserAgentBytesMax {
			return unusual
		}
		at += 1 + uint(copy(a.UserAgent.Bytes(), p.Bytes(at + 1)[:]))
	}
	if flags&announceAuthorized != 0 {
		at = a.Authorization.readUsual(p, at)
	}
	var url, revision uint64
	if flags&announceAddressed != 0 {
		url, at = p.Uint(at)
	}
	if flags&announceReturns != 0 {
		at = a.Returned.readUsual(p, at)
	}
	if flags&announcePadded != 0 {
		a.Terms.Padding, at = p.Int(at)
	}
	if flags&announceRevised != 0 {
		revision, at = p.Uint(at)
	}
	if a.URL, a.Terms.Revision = uint32(url), PriceRevision(revision); (url|revision)>>32 != 0 {
		return unusual
	}
	return at
}

// readUsual reads one without a token, of a torrent that is no hybrid, at a site that has moved in.
func (a *Authorization) readUsual(p *codec.Page, at uint) (next uint) {
	const private = 1 << 3
	passkey, at := p.Uint(at)
	unlisted, at := p.Uint(at)
	token := p.Byte(at) | p.Byte(at+1)
	a.SiteID, at = p.Uint(at + 2)
	flags := p.Byte(at)
	if passkey>>16 != 0 || token|flags&^private != 0 {
		return unusual
	}
	a.Passkey, a.Unlisted, a.Private = PasskeyHash(passkey), UnlistingNumber(unlisted), flags != 0
	return at + 1
}

// readUsual reads one without a ticket, of a client that reads its reply.
func (r *Returned) readUsual(p *codec.Page, at uint) (next uint) {
	const echoes, noRedirect = 1 << 0, 1 << 3
	flags, size := p.Byte(at), p.Byte(at+1)
	if r.NoRedirect = flags&noRedirect != 0; flags == noRedirect {
		return at + 1
	}
	if flags&^noRedirect != echoes || size > ReceiptBytesMax {
		return unusual
	}
	r.Echo.size = size
	return at + 2 + uint(copy(r.Echo.Bytes(), p.Bytes(at + 2)[:]))
}
