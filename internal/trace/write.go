package trace

import (
	"encoding"
	"encoding/json"
	"net/netip"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Append appends a line's text and a newline to dst.
// An announce's key is written as the hex of its hash, which keeps
// equal keys equal and hides the original.
func Append(dst []byte, line *Line) []byte {
	o := object(append(dst, `{"type":"`...))
	o = append(append(o, line.Type...), '"')
	if line.AtMs != 0 || line.AtZero {
		o.integer("at", line.AtMs)
	}
	if line.Name != "" {
		o.quoted("name", line.Name)
	}
	switch line.Type {
	case TypeMember:
		o.integer("id", int64(line.Member.ID))
		o.text("passkey", line.Member.Passkey)
		o.memberRules(&line.Member.Rules)
	case TypeTorrent:
		o.text("info_hash", line.Torrent.InfoHash)
		o.integer("size", line.Torrent.Size)
		o.integer("piece_length", line.Torrent.PieceLength)
		o.flag("freeleech", line.Torrent.Freeleech)
		o.torrentRules(&line.Torrent.Rules)
		o.nonZero("site_id", line.Torrent.SiteID)
		o.nonZero("snatches", line.Torrent.Snatches)
		if line.Torrent.V2Hash != (model.InfoHash{}) {
			o.text("info_hash_v2", line.Torrent.V2Hash)
		}
	case TypeAnnounce, TypePeer:
		o.announce(&line.Announce)
	case TypeWitnessJoin, TypeWitnessReport, TypeTrialReport:
		o.witness(&line.Witness)
	case TypeAssignment:
		o.inline(line.Assignment)
	case TypeCanaryPorts:
		o.inline(line.CanaryPorts)
	case TypeSighting:
		o.inline(line.Sighting)
	case TypeNeighbours:
	case TypeOutage:
		o.integer("from", line.Outage.FromMs)
	case TypeLeftOut:
		o.quoted("cause", line.LeftOut.Cause.String())
		o.integer("count", line.LeftOut.Count)
	case TypeAddress:
		o.integer("member", int64(line.Address.Member))
		o.text("ip", line.Address.IP)
	case TypeBalance:
		o.integer("member", int64(line.Balance.Member))
		o.integer("uploaded", line.Balance.Uploaded)
		o.integer("downloaded", line.Balance.Downloaded)
	}
	return append(o, "}\n"...)
}

// WitnessLine returns the line of a witness event.
func WitnessLine(atMs int64, event model.WitnessEvent) *Line {
	if event.Trial != nil {
		return &Line{Type: TypeTrialReport, AtMs: atMs, Witness: event}
	}
	if event.Join != nil {
		return &Line{Type: TypeWitnessJoin, AtMs: atMs, Witness: event}
	}
	return &Line{Type: TypeWitnessReport, AtMs: atMs, Witness: event}
}

// object is the text of a JSON object that is still open.
type object []byte

func (o *object) name(name string) {
	if (*o)[len(*o)-1] != '{' {
		*o = append(*o, ',')
	}
	*o = append(append(append(*o, '"'), name...), '"', ':')
}

func (o *object) integer(name string, v int64) {
	o.name(name)
	*o = strconv.AppendInt(*o, v, 10)
}

func (o *object) nonZero(name string, v int64) {
	if v != 0 {
		o.integer(name, v)
	}
}

func (o *object) flag(name string, on bool) {
	if on {
		o.name(name)
		*o = append(*o, "true"...)
	}
}

// text writes an identifier or an address, neither of which needs escaping.
func (o *object) text(name string, v encoding.TextMarshaler) {
	text, _ := v.MarshalText() // none of these types fails
	o.name(name)
	*o = append(append(append(*o, '"'), text...), '"')
}

func (o *object) quoted(name, v string) {
	text, _ := json.Marshal(v) // a string never fails
	o.name(name)
	*o = append(*o, text...)
}

func (o *object) endpoint(addr netip.AddrPort) {
	o.text("ip", addr.Addr().WithZone(""))
	o.integer("port", int64(addr.Port()))
}

func (o *object) announce(a *model.Announce) {
	o.integer("member", int64(a.Member))
	o.text("info_hash", a.InfoHash)
	o.text("peer_id", a.PeerID)
	if a.Key != 0 {
		o.name("key")
		*o = append(strconv.AppendUint(append(*o, '"'), a.Key, 16), '"')
	}
	o.endpoint(a.Addr)
	if a.Event != model.EventNone {
		o.name("event")
		*o = strconv.AppendQuote(*o, a.Event.String())
	}
	o.integer("uploaded", a.Uploaded)
	o.integer("downloaded", a.Downloaded)
	o.integer("left", a.Left)
	o.nonZero("corrupt", a.Corrupt)
	o.nonZero("seq", int64(a.Seq))
}

func (o *object) witness(event *model.WitnessEvent) {
	o.quoted("witness", event.Witness)
	o.nonZero("machine", int64(event.Host))
	o.text("info_hash", event.InfoHash)
	if event.Trial != nil {
		o.inline(event.Trial)
		return
	}
	if join := event.Join; join != nil {
		o.text("peer_id", join.PeerID)
		o.endpoint(join.Addr)
		if join.Assignment != 0 {
			o.name("assignment")
			*o = strconv.AppendUint(*o, join.Assignment, 10)
		}
		return
	}
	report := event.Report
	o.integer("seq", int64(report.Seq))
	o.integer("from", report.FromMs)
	o.integer("to", report.ToMs)
	o.flag("final", report.Final)
	o.flag("hindered", report.Hindered)
	o.flag("cut_off", report.CutOff)
	o.list("peers", len(report.Peers), func(i int) { o.peerObservation(&report.Peers[i]) })
}

func (o *object) peerObservation(s *model.PeerObservation) {
	*o = append(*o, '{')
	o.text("peer_id", s.PeerID)
	o.text("ip", s.Addr.Addr().WithZone(""))
	o.nonZero("port", int64(s.Addr.Port()))
	o.integer("received", s.Received)
	if s.Checked {
		o.list("pieces", len(s.Pieces), func(i int) { *o = strconv.AppendUint(*o, uint64(s.Pieces[i]), 10) })
	}
	o.nonZero("failed", s.Failed)
	o.nonZero("sent", s.Sent)
	if s.WantedMs >= 0 {
		o.integer("wanted_ms", s.WantedMs)
	}
	if s.UnchokedMs >= 0 {
		o.integer("unchoked_ms", s.UnchokedMs)
	}
	*o = append(*o, '}')
}

func (o *object) list(name string, length int, item func(i int)) {
	o.name(name)
	*o = append(*o, '[')
	for i := range length {
		if i > 0 {
			*o = append(*o, ',')
		}
		item(i)
	}
	*o = append(*o, ']')
}
