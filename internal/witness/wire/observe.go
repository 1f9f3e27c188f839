package wire

import (
	"bytes"
	"context"
	"iter"
	"net/netip"
	"slices"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"
	"github.com/bits-and-blooms/bitset"
)

// nudgeEvery bounds what goes unseen of an rTorrent, which hangs up when it finishes.
const nudgeEvery = 2 * time.Second

// nudgedPrefixes begin the peer ids of rTorrent, which saves up its have messages for an idle peer, and of aria2, which hangs up on one.
var nudgedPrefixes = []string{"-lt", "A2-", "aria2"}

// ServeAny is Serve for any caller. It reads swarms only as far as the one that a caller names, so later ones may be slow to come.
func (p *Port) ServeAny(ctx context.Context, swarms iter.Seq[Identity], handle func(*Conn)) {
	all := func(netip.Addr) iter.Seq[Identity] { return swarms }
	go serve(ctx, p.tcp, all, handle)
	go serve(ctx, p.utp, all, handle)
}

// Observe shows the remote no piece and takes none. It calls shown with the size of the pieces that the remote came with, and of those
// that it has, at first and whenever they grow. It returns once shown reports false, nothing has grown for patience, or the connection ends.
func (c *Conn) Observe(patience time.Duration, shown func(firstBytes, bytes int64) (more bool)) {
	torrent := c.Self.Torrent
	c.Allowance = NewAllowance(torrent, 0)
	messages, remote := c.Open(bitset.New(torrent.Pieces())), newRemoteState(torrent)
	ticks := time.NewTicker(nudgeEvery)
	defer ticks.Stop()
	for first, last, grewAt := int64(-1), int64(-1), time.Now(); c.Flush() == nil && time.Since(grewAt) < patience; {
		select {
		case <-ticks.C:
			// Without the Fast extension a client that has no piece says nothing. Its call must count, or a neighbour's would be the first.
			if c.nudge(&remote); c.Fast() {
				continue
			}
		case message, open := <-messages:
			if !open {
				return
			}
			if !slices.Contains([]pp.MessageType{pp.Have, pp.HaveAll, pp.HaveNone, pp.Bitfield}, message.Type) {
				continue
			}
			if remote.handle(message); first < 0 {
				first = torrent.sizeOf(remote.has)
			}
		}
		if held := torrent.sizeOf(remote.has); held > last {
			if last, grewAt = held, time.Now(); !shown(max(0, first), held) {
				return
			}
		}
	}
}

// nudge makes us look busy to the clients that need it. The request is cancelled in the same write, so that nothing
// is sent. So it may name a piece that the client lacks, as it must until rTorrent has shown one.
func (c *Conn) nudge(remote *remoteState) {
	needed := slices.ContainsFunc(nudgedPrefixes, func(prefix string) bool { return bytes.HasPrefix(c.PeerID[:], []byte(prefix)) })
	if !needed {
		return
	}
	piece, _ := remote.has.NextSet(0)
	c.Send(pp.Message{Type: pp.Interested})
	c.Send(pp.Message{Type: pp.Request, Index: pp.Integer(piece), Length: 1})
	c.Send(pp.Message{Type: pp.Cancel, Index: pp.Integer(piece), Length: 1})
}

func (t *Torrent) sizeOf(pieces *bitset.BitSet) int64 {
	size, last := int64(pieces.Count())*t.PieceLength, t.Pieces()-1
	if pieces.Test(last) {
		size -= t.PieceLength - t.PieceBytes(last)
	}
	return size
}
