package trace

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"net/netip"

	"github.com/valyala/fastjson"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// parser turns text into Lines. It reuses its memory, and is not for concurrent use.
type parser struct {
	json fastjson.Parser
	fields
}

// parse fills line, which must be zero apart from its Number.
func (p *parser) parse(text []byte, line *Line) error {
	root, err := p.json.ParseBytes(text)
	if err != nil || root.Type() != fastjson.TypeObject {
		return line.Errorf("", "%s", whyNotAnObject(text))
	}
	p.object, p.problem = root.GetObject(), nil
	line.AtMs = p.integerOr("at", 0, timeMsMax, 0)
	line.AtZero = line.AtMs == 0 && p.has("at")

	switch kind := p.text("type"); Type(kind) {
	case TypeAnnounce:
		line.Type = TypeAnnounce
		p.announce(&line.Announce)
	case TypePeer:
		line.Type = TypePeer
		p.announce(&line.Announce)
	case TypeMember:
		line.Type, line.Member.ID = TypeMember, p.member("id")
		p.parsed("passkey", line.Member.Passkey.UnmarshalText)
		line.Member.Rules, line.Name = p.memberRules(), string(p.textOrEmpty("name"))
	case TypeTorrent:
		line.Type, line.Name = TypeTorrent, string(p.textOrEmpty("name"))
		p.torrent(&line.Torrent)
		line.Torrent.Snatches = p.amountOrZero("snatches")
	case TypeWitnessJoin:
		line.Type, line.Witness = TypeWitnessJoin, p.witness()
		line.Witness.Join = p.join()
		p.readStay(&line.Witness)
	case TypeWitnessReport:
		line.Type, line.Witness = TypeWitnessReport, p.witness()
		object := p.object
		line.Witness.Report = p.report()
		p.object = object // report has gone on to the peers
		p.readStay(&line.Witness)
	case TypeTrialReport:
		line.Type, line.Witness = TypeTrialReport, p.witness()
		line.Witness.Trial = p.trialReport(text)
	case TypeAssignment:
		line.Type, line.Assignment = TypeAssignment, p.assignment(text)
	case TypeCanaryPorts:
		line.Type, line.CanaryPorts = TypeCanaryPorts, new(model.CanaryPorts)
		p.ofMachine(text, line.CanaryPorts)
	case TypeSighting:
		line.Type, line.Sighting = TypeSighting, new(model.Sighting)
		p.ofMachine(text, line.Sighting)
	case TypeNeighbours:
		line.Type = TypeNeighbours
	case TypeOutage:
		line.Type = TypeOutage
		line.Outage = model.Period{FromMs: p.integer("from", 0, line.AtMs), ToMs: p.time("at")}
	case TypeLeftOut:
		line.Type, line.LeftOut = TypeLeftOut, LeftOut{Cause: p.refusal("cause"), Count: p.amount("count")}
	case TypeAddress:
		line.Type, line.Address = TypeAddress, Address{Member: p.member("member"), IP: p.ip()}
	case TypeBalance:
		line.Type = TypeBalance
		line.Balance = Balance{Member: p.member("member"), Uploaded: p.amount("uploaded"), Downloaded: p.amount("downloaded")}
	default:
		p.fail("type", "%.40q is not a line type", kind)
	}
	if p.problem != nil {
		p.problem.Line = line.Number
		return p.problem
	}
	return nil
}

// whyNotAnObject never quotes the line, which may hold a passkey.
func whyNotAnObject(text []byte) string {
	const expected = "must be one JSON object, in UTF-8"
	if bytes.IndexByte(text, 0) >= 0 {
		return expected + ", but has NUL bytes (is the file UTF-16, or binary?)"
	}
	if err := json.Unmarshal(text, new(any)); err != nil {
		return expected + ": " + err.Error()
	}
	return expected
}

func (p *parser) refusal(field string) model.Cause {
	name := string(p.text(field))
	for cause := range model.Causes {
		if !cause.Applied() && name != "" && cause.String() == name {
			return cause
		}
	}
	p.fail(field, "%.40q is not a cause of refusal, such as malformed, unknown_passkey or unregistered", name)
	return 0
}

func (p *parser) torrent(t *Torrent) {
	p.parsed("info_hash", t.InfoHash.UnmarshalText)
	t.Size = p.integer("size", 1, math.MaxInt64)
	t.PieceLength = p.integer("piece_length", 1, math.MaxInt64)
	t.Freeleech = p.flag("freeleech")
	t.Rules = p.torrentRules()
	t.SiteID = p.amountOrZero("site_id")
	if v2 := p.textOrEmpty("info_hash_v2"); len(v2) > 0 {
		whole, err := hex.AppendDecode(nil, v2)
		if err != nil || len(whole) != sha256.Size && len(whole) != len(t.V2Hash) {
			p.fail("info_hash_v2", "must be 64 hex digits, or the first 40 of them")
		}
		copy(t.V2Hash[:], whole)
	}
}

func (p *parser) announce(a *model.Announce) {
	a.Member = p.member("member")
	p.parsed("info_hash", a.InfoHash.UnmarshalText)
	p.parsed("peer_id", a.PeerID.UnmarshalText)
	a.Key = model.HashKey(p.textOrEmpty("key"))
	a.Addr = p.endpoint()
	event := p.textOrEmpty("event")
	a.Event = model.ParseEvent(event)
	if a.Event == model.EventNone && len(event) > 0 && string(event) != "empty" {
		p.fail("event", "must be started, completed, stopped or paused, not %.40q", event)
	}
	a.Uploaded = p.amount("uploaded")
	a.Downloaded = p.amount("downloaded")
	a.Left = p.left()
	a.Corrupt = p.amountOrZero("corrupt")
	a.Seq = uint64(p.integerOr("seq", 1, math.MaxInt64, 0))
}

func (p *parser) witness() (event model.WitnessEvent) {
	event.Witness = string(p.text("witness"))
	if n := len(event.Witness); n == 0 || n > model.WitnessNameBytesMax {
		p.fail("witness", "must be a name of 1 to %d bytes", model.WitnessNameBytesMax)
	}
	p.parsed("info_hash", event.InfoHash.UnmarshalText)
	event.Host = model.HostID(p.integerOr("machine", 1, math.MaxInt32, 0))
	return event
}

func (p *parser) join() *model.WitnessJoin {
	join := &model.WitnessJoin{Addr: p.endpoint()}
	p.parsed("peer_id", join.PeerID.UnmarshalText)
	if p.has("assignment") {
		var err error
		if join.Assignment, err = p.object.Get("assignment").Uint64(); err != nil {
			p.fail("assignment", "must be an assignment's id")
		}
	}
	return join
}

func (p *parser) report() *model.WitnessReport {
	report := &model.WitnessReport{Seq: uint64(p.amount("seq")), Final: p.flag("final"), Hindered: p.flag("hindered"), CutOff: p.flag("cut_off")}
	report.Period = model.Period{FromMs: p.time("from"), ToMs: p.time("to")}
	if report.ToMs < report.FromMs {
		p.fail("to", "must not be before from")
	}
	peers := p.array("peers")
	for i := 0; i < len(peers) && p.problem == nil; i++ {
		p.object = peers[i].GetObject()
		if p.object == nil {
			p.fail("peers", "item %d must be a JSON object", i)
			break
		}
		report.Peers = append(report.Peers, p.peerObservation())
		if p.problem != nil {
			p.problem.Field = fmt.Sprintf("peers[%d].%s", i, p.problem.Field)
		}
	}
	return report
}

func (p *parser) peerObservation() model.PeerObservation {
	s := model.PeerObservation{
		Addr:       netip.AddrPortFrom(p.ip(), uint16(p.integerOr("port", 0, math.MaxUint16, 0))),
		Received:   p.amount("received"),
		Failed:     p.amountOrZero("failed"),
		Sent:       p.amountOrZero("sent"),
		WantedMs:   p.integerOr("wanted_ms", 0, timeMsMax, -1),
		UnchokedMs: p.integerOr("unchoked_ms", 0, timeMsMax, -1),
		Checked:    p.has("pieces"),
	}
	p.parsed("peer_id", s.PeerID.UnmarshalText)
	if !s.Checked {
		return s
	}
	for _, piece := range p.array("pieces") {
		index, ok := p.wholeNumber(piece)
		if !ok || index < 0 || index > math.MaxUint32 {
			p.fail("pieces", "must hold piece indexes, not %.40s", p.scratch)
		}
		s.Pieces = append(s.Pieces, uint32(index))
	}
	return s
}

// assignment is rare, so it takes its fields from the model's own JSON form.
func (p *parser) assignment(text []byte) *model.Assignment {
	p.parsed("info_hash", new(model.InfoHash).UnmarshalText)
	if p.time("to") < p.time("from") {
		p.fail("to", "must not be before from")
	}
	assignment := new(model.Assignment)
	if err := json.Unmarshal(text, assignment); err != nil {
		p.fail("assignment", "%v", err)
	}
	return assignment
}
