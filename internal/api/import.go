package api

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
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

	// commandRowsMax keeps one command short, so that announces do not wait behind it.
	commandRowsMax = 1000
)

// Lines is a body of trace lines.
type Lines struct {
	Body []byte `body:"application/x-ndjson"`
}

// read passes each line to take, which must not keep it.
func (l *Lines) read(job interface{ Yield() }, take func(*trace.Line) error) error {
	count := 0
	for line, err := range trace.Lines(bytes.NewReader(l.Body)) {
		job.Yield()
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

// Imported counts the lines of an import.
type Imported struct {
	Members     int `json:"members"`
	Torrents    int `json:"torrents"`
	Balances    int `json:"balances"`
	Peers       int `json:"peers"`
	LeftDeleted int `json:"left_deleted,omitempty" help:"The torrent and peer lines that were passed over because their torrent is deleted."`
}

// Import loads members, torrents, opening balances and live peers.
var Import = operation("import", "POST /v1/import", ScopeManage,
	"Import member, torrent, balance and peer lines, up to 100,000. Idempotent. A bad line changes nothing.",
	func(c call, r *Lines) (Imported, error) {
		in := intake{
			Service: c.Service, members: map[model.MemberID]bool{}, torrents: map[model.InfoHash]bool{},
			opening: map[model.MemberID]trace.Balance{}, balances: byGroup[ledger.Balance]{}, peers: byGroup[model.Announce]{},
			hybrids: byGroup[directory.Hybrid]{}, names: byGroup[directory.Name]{}, snatches: byGroup[torrent.SwarmCounts]{},
		}
		if err := r.read(&in.job, in.take); err != nil {
			return Imported{}, err
		}
		n := in.counts
		c.act.Detail = fmt.Sprintf("%d members, %d torrents, %d balances, %d peers", n.Members, n.Torrents, n.Balances, n.Peers)
		return n, c.importOnce(&in)
	}, bodyUpTo(LinesBytesMax))

// intake is an import that has been read and not yet applied.
type intake struct {
	*Service
	job      yield.Bulk
	counts   Imported
	rows     directory.Rows
	members  map[model.MemberID]bool
	torrents map[model.InfoHash]bool
	opening  map[model.MemberID]trace.Balance
	balances byGroup[ledger.Balance]
	peers    byGroup[model.Announce]
	hybrids  byGroup[directory.Hybrid]
	names    byGroup[directory.Name]
	snatches byGroup[torrent.SwarmCounts]
}

func (in *intake) take(line *trace.Line) error {
	switch line.Type {
	case trace.TypeMember:
		in.counts.Members++
		in.members[line.Member.ID] = true
		line.AddTo(&in.rows)
		return in.takeName(line)
	case trace.TypeTorrent:
		if in.staysDeleted(line.Torrent.InfoHash) && !line.Torrent.Rules.Revive {
			in.counts.LeftDeleted++
			return nil
		}
		in.counts.Torrents++
		in.torrents[line.Torrent.InfoHash] = true
		line.AddTo(&in.rows)
		if t := &line.Torrent; t.V2Hash != (model.InfoHash{}) {
			in.hybrids.add(fsm.Directory, directory.Hybrid{V1: t.InfoHash, V2: t.V2Hash})
		}
		if t := &line.Torrent; t.Snatches > 0 && in.atLevel2() {
			in.snatches.add(in.Layout.TorrentGroup(t.InfoHash), torrent.SwarmCounts{InfoHash: t.InfoHash, Counts: model.Counts{Snatches: t.Snatches}})
		}
		return in.takeName(line)
	case trace.TypeBalance:
		in.counts.Balances++
		if earlier, seen := in.opening[line.Balance.Member]; !seen {
			in.opening[line.Balance.Member] = line.Balance
			in.balances.add(in.Layout.MemberGroup(line.Balance.Member), ledger.Balance(line.Balance))
		} else if earlier != line.Balance {
			return line.Errorf("member", "an earlier line gave member %d another balance", earlier.Member)
		}
		return in.checkMember(line, line.Balance.Member)
	case trace.TypePeer:
		peer := line.Announce
		if in.staysDeleted(peer.InfoHash) {
			in.counts.LeftDeleted++
			return nil
		}
		if _, _, unknown := in.Directory.Torrent(peer.InfoHash); unknown != nil && !in.torrents[peer.InfoHash] {
			return line.Errorf("info_hash", "torrent %s is not registered; its torrent line must come first", peer.InfoHash)
		}
		in.counts.Peers++
		in.peers.add(in.Layout.TorrentGroup(peer.InfoHash), peer)
		return in.checkMember(line, peer.Member)
	default:
		return CheckImportType(line)
	}
}

// takeName passes over a name at level 1, as it would any unknown field.
func (in *intake) takeName(line *trace.Line) error {
	if line.Name == "" || !in.atLevel2() {
		return nil
	}
	if err := in.checkName(&line.Name); err != nil {
		return line.Errorf("", "%v", err)
	}
	in.names.add(fsm.Directory, directory.Name{Member: line.Member.ID, InfoHash: line.Torrent.InfoHash, Text: line.Name})
	return nil
}

func (in *intake) staysDeleted(hash model.InfoHash) bool {
	t, _, _ := in.Directory.Torrent(hash) // an unknown one is not deleted
	return t.Deleted && !in.torrents[hash]
}

// CheckImportType refuses a line of a type that cannot be imported.
func CheckImportType(line *trace.Line) error {
	if slices.Contains([]trace.Type{trace.TypeMember, trace.TypeTorrent, trace.TypeBalance, trace.TypePeer}, line.Type) {
		return nil
	}
	return line.Errorf("type", "must be member, torrent, balance or peer, not %s", line.Type)
}

func (in *intake) checkMember(line *trace.Line, id model.MemberID) error {
	if in.members[id] {
		return nil
	}
	if member, err := in.Directory.Member(id); err != nil || member.Erased {
		return line.Errorf("member", "%d is unknown or erased; its member line must come first", id)
	}
	return nil
}

// importOnce keeps a late attempt from setting opening balances again. The directory
// knows the act before the shards have their rows, so their end is noted as an act of its own.
func (c call) importOnce(in *intake) error {
	if c.key == nil || len(in.balances)+len(in.peers)+len(in.names) == 0 {
		return in.apply(c.act)
	}
	end := c
	end.act.ID, end.act.Action = ^c.act.ID, "import.finished"
	if end.repeated() {
		return nil
	}
	if err := in.apply(c.act); err != nil {
		return err
	}
	return end.note()
}

// lowerToLevel1 says in the terms of level 1 what can be said in them.
func (in *intake) lowerToLevel1() error {
	for i := range in.rows.Torrents {
		row := &in.rows.Torrents[i]
		known, _, _ := in.Directory.Torrent(row.InfoHash)
		row.Freeleech = row.Freeleech || known.Freeleech && !row.Rules.EndFreeleech
		row.Rules.EndFreeleech, row.Rules.Revive = false, false
	}
	if in.rows.HasRules() {
		return fsm.Refuse(fsm.Conflict, "rules other than freeleech can be imported once every node is upgraded")
	}
	return nil
}

// pacedCaller spaces a job's calls out on a busy node. Every node applies them, and announces wait meanwhile.
type pacedCaller struct {
	fsm.Caller
	job *yield.Bulk
}

func (c pacedCaller) Propose(group fsm.Group, command []byte) ([]byte, error) {
	c.job.Yield()
	return c.Caller.Propose(group, command)
}

func (in *intake) apply(act directory.Act) error {
	if !in.atLevel2() {
		if err := in.lowerToLevel1(); err != nil {
			return err
		}
	}
	unlisted := in.Directory.LastUnlisting()
	if err := directory.Import(pacedCaller{in.Cluster, &in.job}, act, &in.rows); err != nil {
		return err
	}
	if err := scatter(in.Service, directory.NameHybrids, in.hybrids); err != nil {
		return err
	}
	if err := scatter(in.Service, directory.SetNames, in.names); err != nil {
		return err
	}
	if err := in.Cluster.Barrier(fsm.Directory); err != nil {
		return err
	}
	in.unlistSince(unlisted)
	for _, peers := range in.peers {
		for i := range peers {
			var err error
			if peers[i].Terms, err = in.Directory.Terms(peers[i].Member, peers[i].InfoHash); err != nil {
				return err
			}
		}
	}
	if err := scatter(in.Service, ledger.SetBalances, in.balances); err != nil {
		return err
	}
	if err := scatter(in.Service, torrent.ImportSnatches, in.snatches); err != nil {
		return err
	}
	return scatter(in.Service, torrent.ImportPeers, in.peers)
}

// byGroup is rows sorted by the shard that they are for.
type byGroup[T any] map[fsm.Group][]T

func (b byGroup[T]) add(group fsm.Group, row T) { b[group] = append(b[group], row) }

// scatter sends each shard its rows, in order.
func scatter[M, T any, List ~[]T](s *Service, op *fsm.Op[M, List, codec.Empty], rows byGroup[T]) error {
	_, err := each(slices.Sorted(maps.Keys(rows)), func(group fsm.Group) (none codec.Empty, err error) {
		for chunk := range slices.Chunk(List(rows[group]), commandRowsMax) {
			if _, err = op.Call(s.Cluster, group, &chunk); err != nil {
				break
			}
		}
		return none, err
	})
	return err
}
