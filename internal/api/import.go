package api

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/trace"
	"github.com/lanternhold/lanternhold/internal/yield"
)

const (
	// LinesMax limits the lines of one request, blank ones apart.
	LinesMax = 100_000
	// LinesBytesMax limits their size.
	LinesBytesMax = 64 << 20
	// These limit the JSON values of a line and of a request.
	lineValuesMax, valuesMax = 500_000, 4_000_000
)

// Lines is a body of trace lines.
type Lines struct {
	Body   []byte `body:"application/x-ndjson"`
	More   bool   `query:"more" help:"Another request of the same import follows."`
	Series uint64 `query:"series" help:"The series from the reply to the import's previous request. A member or torrent that was written since the first is refused."`
}

// read passes each line to take, which must not keep it.
func (l *Lines) read(work yield.Work, take func(*trace.Line) error) error {
	if err := l.checkValues(); err != nil {
		return err
	}
	turn := yield.Turn{Work: work}
	turn.Begin()
	defer turn.End()
	count := 0
	for line, err := range trace.Lines(bytes.NewReader(l.Body)) {
		turn.Pause()
		if err != nil {
			return err
		}
		count++
		if count > LinesMax {
			return line.Errorf("", "a request may have at most %d lines", LinesMax)
		}
		if err := take(line); err != nil {
			return err
		}
	}
	return nil
}

// checkValues comes before any parsing, which takes hundreds of bytes for each value.
func (l *Lines) checkValues() error {
	if trace.ValuesAtMost(l.Body) <= lineValuesMax {
		return nil
	}
	var number, total int
	for line := range bytes.Lines(l.Body) {
		values := trace.ValuesAtMost(line)
		if number, total = number+1, total+values; values > lineValuesMax || total > valuesMax {
			return &trace.Error{Line: number, Problem: fmt.Sprintf("a line may have at most %d JSON values, and a request %d", lineValuesMax, valuesMax)}
		}
	}
	return nil
}

// Imported counts the lines of an import.
type Imported struct {
	Members     int    `json:"members"`
	Torrents    int    `json:"torrents"`
	Balances    int    `json:"balances"`
	Peers       int    `json:"peers"`
	LeftDeleted int    `json:"left_deleted,omitempty" help:"The torrent and peer lines that were passed over because their torrent is deleted."`
	Series      uint64 `json:"series,omitempty" help:"With more, what the import's next request gives as series."`
}

// Add counts more lines.
func (i *Imported) Add(n Imported) {
	*i = Imported{i.Members + n.Members, i.Torrents + n.Torrents, i.Balances + n.Balances, i.Peers + n.Peers, i.LeftDeleted + n.LeftDeleted, 0}
}

// Import loads members, torrents, opening balances and live peers.
var Import = operation(directory.ImportAction, "POST /v1/import", ScopeManage,
	"Import member, torrent, balance and peer lines, up to 100,000. Idempotent. A bad line changes nothing.",
	func(c call, r *Lines) (Imported, error) {
		in, err := c.readImport(r)
		if err == nil {
			err = in.checkRoom()
		}
		if err != nil {
			return Imported{}, err
		}
		n := in.counts
		c.act.Detail = directory.ImportDetail(n.Members, n.Torrents, n.Balances, n.Peers)
		err = c.applyImport(in)
		return in.counts, err
	}, bodyUpTo(LinesBytesMax))

func (c call) readImport(r *Lines) (*intake, error) {
	in := &intake{
		Service: c.Service, members: map[model.MemberID]bool{}, torrents: map[model.InfoHash]bool{},
		opening: map[model.MemberID]trace.Balance{}, balances: fanout.ByGroup[ledger.Balance]{},
		named: map[model.InfoHash]bool{}, begun: c.repeated(),
		rows: directory.Rows{Series: directory.Series{First: fsm.Ticket(r.Series), More: r.More}},
	}
	return in, r.read(yield.Bulk, in.take)
}

// intake is an import that has been read and not yet applied. Its rows do not depend on the
// cluster's state, so that every attempt cuts them into the same commands.
type intake struct {
	*Service
	counts   Imported
	rows     directory.Rows
	members  map[model.MemberID]bool
	torrents map[model.InfoHash]bool
	opening  map[model.MemberID]trace.Balance
	balances fanout.ByGroup[ledger.Balance]
	peers    []model.Announce
	snatches []torrent.SwarmCounts
	named    map[model.InfoHash]bool // by any line
	// begun says that an earlier attempt passed the checks, which later writes must not fail.
	begun bool
}

func (in *intake) take(line *trace.Line) error {
	switch line.Type {
	case trace.TypeMember:
		in.counts.Members++
		in.members[line.Member.ID] = true
		line.AddTo(&in.rows)
		return in.takeName(line, &in.rows.Members[len(in.rows.Members)-1].Name)
	case trace.TypeTorrent:
		return in.takeTorrent(line)
	case trace.TypeBalance:
		in.counts.Balances++
		if earlier, seen := in.opening[line.Balance.Member]; !seen {
			in.opening[line.Balance.Member] = line.Balance
			in.balances.Add(in.Layout.MemberGroup(line.Balance.Member), ledger.Balance(line.Balance))
		} else if earlier != line.Balance {
			return line.Errorf("member", "an earlier line gave member %d another balance", earlier.Member)
		}
		return in.checkMember(line, line.Balance.Member)
	case trace.TypePeer:
		peer := line.Announce
		in.named[peer.InfoHash] = true
		in.peers = append(in.peers, peer)
		if in.staysDeleted(peer.InfoHash) {
			in.counts.LeftDeleted++
			return nil
		}
		if _, _, unknown := in.Directory.Torrent(peer.InfoHash); unknown != nil && !in.torrents[peer.InfoHash] {
			return line.Errorf("info_hash", "torrent %s is not registered; its torrent line must come first", peer.InfoHash)
		}
		in.counts.Peers++
		return in.checkMember(line, peer.Member)
	default:
		return CheckImportType(line)
	}
}

func (in *intake) takeTorrent(line *trace.Line) error {
	t := &line.Torrent
	if t.Rules.Owner != nil {
		if err := in.needRule(model.Promotions); err != nil {
			return line.Errorf("owner", "%v", err)
		}
	}
	in.named[t.InfoHash] = true
	if in.staysDeleted(t.InfoHash) && !t.Rules.Revive {
		in.counts.LeftDeleted++
	} else {
		in.counts.Torrents++
		in.torrents[t.InfoHash] = true
	}
	line.AddTo(&in.rows)
	row := &in.rows.Torrents[len(in.rows.Torrents)-1]
	if t.V2Hash != (model.InfoHash{}) {
		row.V2Hash = new(t.V2Hash)
	}
	if t.Snatches > 0 {
		in.snatches = append(in.snatches, torrent.SwarmCounts{InfoHash: t.InfoHash, Counts: model.Counts{Snatches: t.Snatches}})
	}
	return in.takeName(line, &row.Name)
}

func (in *intake) takeName(line *trace.Line, name *string) error {
	if line.Name == "" {
		return nil
	}
	if err := in.checkName(&line.Name); err != nil {
		return line.Errorf("", "%v", err)
	}
	*name = line.Name
	return nil
}

func (in *intake) staysDeleted(hash model.InfoHash) bool {
	return in.deleted(hash) && !in.torrents[hash]
}

// CheckImportType refuses a line of a type that cannot be imported.
func CheckImportType(line *trace.Line) error {
	if slices.Contains([]trace.Type{trace.TypeMember, trace.TypeTorrent, trace.TypeBalance, trace.TypePeer}, line.Type) {
		return nil
	}
	return line.Errorf("type", "must be member, torrent, balance or peer, not %s", line.Type)
}

func (in *intake) checkMember(line *trace.Line, id model.MemberID) error {
	if in.members[id] || in.begun {
		return nil
	}
	if member, err := in.Directory.Member(id); err != nil || member.Erased {
		return line.Errorf("member", "%d is unknown or erased; its member line must come first", id)
	}
	return nil
}
