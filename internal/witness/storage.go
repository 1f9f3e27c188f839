package witness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/storage"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// Other seeders are asked for the rest of a piece once its member has sent nothing for
// helpAfter, or helpBefore the end. Chosen: the first is one round of unchoking.
const helpAfter, helpBefore = 10 * time.Second, time.Minute

// storageTry is a session's part in a storage audit. The session finds the member and reports the
// bytes, like any other. The try asks for the piece, and reports the result to the member's shard.
type storageTry struct {
	*session
	piece *wire.StoredPiece

	// The session's lock guards these. answered has the member's endpoints that have answered a dial, and
	// others those of other seeders that the session has been given.
	answered, others []netip.AddrPort
	// met is set once the member has been connected, by either side.
	met bool
	// offered is the task's latest list of other seeders.
	offered []netip.AddrPort
}

// tryStorage is run for a storage audit. The silence of a try that was hindered is not reported, and the cluster makes another.
func (s *session) tryStorage(ctx context.Context) error {
	t := s.storage
	steering, stop := context.WithCancel(ctx)
	steered := make(chan struct{})
	go func() {
		defer close(steered)
		t.steer(steering)
	}()
	err := s.run(ctx)
	stop()
	<-steered
	report := t.result()
	cutShort := s.hindered || !s.task.invites
	silent := report.Result.IsSilence() && (report.Partial == "" || report.Partial == s.task.Partial)
	if err != nil || cutShort && silent {
		return err
	}
	line, _ := json.Marshal(storageLine{report}) // it holds only numbers and text
	return s.host.spool.Add(s.task.ID, line)
}

// steer ends the session once there is nothing more to wait for, and brings in other seeders.
func (t *storageTry) steer(ctx context.Context) {
	defer t.needs.Stop()
	intervalMs := t.host.intervalMs.Load()
	end := t.began.Add(time.Duration(t.task.ToMs-t.beganMs) * time.Millisecond)
	lastCall := end.Add(time.Duration(storage.CallMs(intervalMs)-storage.PatienceMs(intervalMs)) * time.Millisecond)
	for steps := time.Tick(stepEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-t.piece.Done():
			return
		case <-steps:
		}
		if !t.hasMet() && time.Now().After(lastCall) {
			return
		}
		if state := t.piece.State(); state.Begun && (time.Since(state.BlockAt) > helpAfter || time.Until(end) < helpBefore) {
			t.addOthers()
		}
	}
}

func (t *storageTry) hasMet() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.met
}

// addOthers has the session dial other seeders.
func (t *storageTry) addOthers() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, addr := range t.offered {
		if addr := unmapped(addr); t.endpoints[addr] == nil && len(t.others) < connectionsPerAddressMax {
			t.endpoints[addr] = &endpoint{wait: firstRedial, allowance: wire.NewAllowance(t.self.Torrent, t.takeBytes)}
			t.others = append(t.others, addr)
		}
	}
}

// isOwn reports whether the task lists an endpoint as the member's, and no other member announces it.
func (t *storageTry) isOwn(addr netip.AddrPort) bool {
	return addr.Port() != 0 && !slices.Contains(t.others, addr) && !slices.Contains(t.task.Dial, netip.AddrPortFrom(addr.Addr(), 0))
}

// begin starts a connection's tally. It returns no fetch for a remote that may be another member, before the piece has begun.
func (t *storageTry) begin(conn *wire.Conn) (*wire.StoredFetch, *tally) {
	t.mu.Lock()
	defer t.mu.Unlock()
	remote := conn.Remote()
	own, invited := t.isOwn(remote), remote.Port() == 0 && t.task.invites
	if !own && !invited && !slices.Contains(t.others, remote) {
		return nil, nil
	}
	if t.met = t.met || own || invited; own && !slices.Contains(t.answered, remote) {
		t.answered = append(t.answered, remote)
	}
	tally := &tally{conn: conn, remote: t.listener(conn), named: t.names, arrived: t.arrived}
	takenBytes, err := t.host.meter.tookFrom(tally.remote, t.self.Torrent, 0)
	t.tallies, t.reached, t.failure = append(t.tallies, tally), true, errors.Join(t.failure, err)
	return &wire.StoredFetch{
		Piece: t.piece, Observer: tally, Budget: t.task.budget, Progress: wire.NewProgress(t.self.Torrent, takenBytes),
		Accountable: own, Other: !own && !invited,
	}, tally
}

// ask takes the place of session.talk. It times no wait, since silence must not count against a member's upload.
// The tally outlasts the connection, since a later one may complete the piece.
func (t *storageTry) ask(conn *wire.Conn) {
	defer conn.Close()
	fetch, tally := t.begin(conn)
	if fetch == nil {
		return
	}
	defer context.AfterFunc(t.cut, conn.Close)()
	messages := fetch.Run(t.asking, conn)
	conn.HangUp()
	defer time.AfterFunc(drainMax, conn.Close).Stop()
	for message := range messages {
		if message.Type == pp.Piece {
			tally.Payload(len(message.Piece))
		}
	}
}

// result is called once the session has ended.
func (t *storageTry) result() storage.Report {
	state := t.piece.State()
	report := storage.Report{Member: t.task.Member, Draw: t.task.Number, Assignment: t.task.ID, Piece: uint32(state.Piece), Result: storage.NoAnswer}
	switch {
	case state.Good:
		report.Result = storage.GoodPiece
	case state.Junk:
		report.Result = storage.Junk
	case state.Asked:
		report.Result, report.Partial = storage.Unfinished, t.piece.Partial()
	case t.met:
		report.Result = storage.Choked
	}
	// Once one endpoint has answered, the others may not have had the time to.
	dialled, own := t.answered, t.host.addresses.Load()
	if len(dialled) == 0 {
		dialled = slices.DeleteFunc(slices.Clone(t.task.Dial), func(to netip.AddrPort) bool {
			return !t.isOwn(to) || !dialable(own[familyOf(to.Addr())].local, to)
		})
	}
	for _, addr := range dialled[:min(len(dialled), storage.PortsMax)] {
		report.Ports = append(report.Ports, storage.Port{Port: addr.Port(), Connectable: len(t.answered) > 0})
	}
	return report
}

// storageLine is a result as it lies in the spool. Results travel in a lane of their own, since they go to the member shards.
type storageLine struct {
	Report storage.Report `json:"storage"`
}

func isStorageLine(line []byte) bool { return bytes.HasPrefix(line, []byte(`{"storage":`)) }

func (m *Host) sendStorageLines(ctx context.Context, lines [][]byte) error {
	var request struct {
		Reports []storage.Report `json:"reports"`
	}
	for _, text := range lines {
		var line storageLine
		if json.Unmarshal(text, &line) == nil {
			request.Reports = append(request.Reports, line.Report)
		}
	}
	return m.api.next().JSON(ctx, http.MethodPost, "/v1/witness/storage", &request, nil)
}
