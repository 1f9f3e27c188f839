package frontend

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// currentCluster is a fakeCluster whose copy of the directory is the leader's own.
type currentCluster struct{ *fakeCluster }

func (currentCluster) Barrier(fsm.Group) error { return nil }

// BenchmarkAnnounce times announces of 400,000 members from the socket to their shard and back, under an
// allow list. It has no replication and opens no connections, so a node's announce costs several times as much.
func BenchmarkAnnounce(b *testing.B) {
	const members, torrents = 400_000, 50_000
	server := serveSite(b, members, torrents)
	conn, err := net.Dial("tcp", server.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	defer conn.Close()
	replies, sent := bufio.NewReader(conn), 0
	announce := func(member int) {
		uploaded := 0
		if sent++; member%10 == 0 {
			uploaded = sent
		}
		fmt.Fprintf(conn, "GET /%032d/announce?info_hash=%020d&peer_id=-qB4520-%012d&port=6881&uploaded=%d&downloaded=0&left=0 HTTP/1.1\r\n"+
			"Host: tracker\r\nUser-Agent: qBittorrent/4.5.2\r\n\r\n", member, member%torrents, member, uploaded)
		reply, err := http.ReadResponse(replies, nil)
		if err != nil || reply.StatusCode != http.StatusOK || reply.ContentLength < 80 {
			b.Fatal(reply, err)
		}
		reply.Body.Close() // which reads it
	}
	for member := range members {
		announce(1 + member)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		announce(1 + random.IntN(members))
	}
}

func serveSite(b *testing.B, members, torrents int) *Server {
	policy, layout := model.DefaultPolicy(1_800_000, 1_800_000), fsm.Layout{TorrentShards: 4, MemberShards: 1}
	local := directory.New(policy, new(fsm.MemoryArchive))
	cluster := currentCluster{&fakeCluster{local: local, stateMachines: map[fsm.Group]fsm.StateMachine{fsm.Directory: local}}}
	for _, group := range layout.TorrentGroups() {
		cluster.stateMachines[group] = torrent.New(group, layout, policy, new(fsm.MemoryArchive))
	}
	err := directory.ChangeRules.Do(cluster, directory.Act{}, &directory.RulesChange{Clients: &[]string{"-TR4", "-DE2", "-qB4"}})
	for first := 0; first < members && err == nil; first += torrents {
		var rows directory.Rows
		for i := range torrents {
			rows.Members = append(rows.Members, directory.MemberRow{ID: model.MemberID(first + i + 1), Passkey: model.Passkey(fmt.Appendf(nil, "%032d", first+i+1))})
			rows.Torrents = append(rows.Torrents, directory.TorrentRow{InfoHash: model.InfoHash(fmt.Appendf(nil, "%020d", i)), Size: 1 << 30, PieceLength: 1 << 20})
		}
		err = directory.Import(cluster, directory.Act{}, &rows)
	}
	if err != nil {
		b.Fatal(err)
	}
	server, err := Start(Config{Listen: "127.0.0.1:0", Layout: layout.Fixed()}, local, cluster)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = server.Close() })
	return server
}
