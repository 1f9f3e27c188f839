//go:build debian

package endtoend_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// statementFault is what happens to a statement between a bridge and its database. The zero value passes it on.
type statementFault struct {
	// errorNumber and state are answered in the database's place.
	errorNumber uint16
	state       string
	// silences has the connection lose all that follows, in both directions. It stays open for the bridge.
	silences bool
}

// interceptStatements calls connected for each connection of the bridges that start from now on.
// The function that it returns sees that connection's statements.
func (b *bridged) interceptStatements(connected func() func(statement string) statementFault) {
	socket := b.dsn[strings.Index(b.dsn, "(")+1 : strings.Index(b.dsn, ")")]
	listener, err := net.Listen("unix", socket+"p")
	must(b.t, err)
	b.t.Cleanup(func() { listener.Close() })
	b.dsn = strings.Replace(b.dsn, socket, socket+"p", 1)
	go func() {
		for {
			bridge, err := listener.Accept()
			if err != nil {
				return
			}
			go relayStatements(bridge, socket, connected())
		}
	}()
}

func relayStatements(bridge net.Conn, socket string, see func(string) statementFault) {
	const headerBytes, query, errorPacket = 4, 3, 0xff // of MySQL's protocol
	defer bridge.Close()
	database, err := net.Dial("unix", socket)
	if err != nil {
		return
	}
	defer database.Close()
	var silent atomic.Bool
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			n, err := database.Read(buffer)
			if silent.Load() {
				return
			}
			if _, unsent := bridge.Write(buffer[:n]); err != nil || unsent != nil {
				bridge.Close()
				return
			}
		}
	}()
	for err == nil {
		packet := make([]byte, headerBytes)
		if _, err = io.ReadFull(bridge, packet); err != nil {
			return
		}
		packet = append(packet, make([]byte, binary.LittleEndian.Uint32(packet)&0xffffff)...)
		if _, err = io.ReadFull(bridge, packet[headerBytes:]); err != nil {
			return
		}
		var fault statementFault
		if len(packet) > headerBytes && packet[3] == 0 && packet[headerBytes] == query {
			fault = see(string(packet[headerBytes+1:]))
		}
		switch {
		case fault.silences || silent.Load():
			silent.Store(true)
		case fault.errorNumber != 0:
			body := append(binary.LittleEndian.AppendUint16([]byte{errorPacket}, fault.errorNumber), "#"+fault.state+"injected"...)
			_, err = bridge.Write(append([]byte{byte(len(body)), 0, 0, 1}, body...))
		default:
			_, err = database.Write(packet)
		}
	}
}

// failPage has one statement of the exporter's next transaction fail, by its position from 1.
// The channel says whether the transaction had as many.
func (b *bridged) failPage(fault statementFault) (arm func(position int) <-chan bool) {
	var armed atomic.Int32
	outcome := make(chan bool, 1)
	b.interceptStatements(func() func(string) statementFault {
		var left int32
		return func(statement string) statementFault {
			if left == 0 && strings.HasSuffix(statement, "LIMIT 0 FOR UPDATE") { // with which each page begins
				left = armed.Swap(0)
			}
			switch {
			case left == 1:
				left = 0
				outcome <- true
				return fault
			case left > 1 && statement == "COMMIT":
				left = 0
				outcome <- false
			case left > 1:
				left--
			}
			return statementFault{}
		}
	})
	return func(position int) <-chan bool {
		armed.Store(int32(position))
		return outcome
	}
}

// Each member changes in one page only, so no later page mends what that one has lost.
func TestAPageCountsOnceWhicheverOfItsStatementsFails(t *testing.T) {
	forEverySite(t, func(t *testing.T, f family) {
		for name, fault := range map[string]statementFault{
			"a full table": {errorNumber: 1114, state: "HY000"},
			"a bad value":  {errorNumber: 1264, state: "22003"},
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				const statementsMin, statementsMax, corrected = 30, 150, 700
				b := newSmallSite(t, f, statementsMax)
				hold, arm := b.holdFeed(), b.failPage(fault)
				b.moveIn()
				var totals []string
				for failed := true; failed; {
					member, release := len(totals)+1, hold()
					b.snatch(member, 1)
					_, err := api.Correct.Call(t.Context(), b.api, &api.CorrectionRequest{MemberRef: api.MemberRef{ID: model.MemberID(member)}, Upload: corrected, Reason: "r"})
					must(t, err)
					b.awaitMember(member, func(m api.Member) bool { return m.Charged == torrentBytes && m.Snatches == 1 })
					b.awaitTransfer(member)
					outcome := arm(member)
					release()
					failed = <-outcome
					totals = append(totals, fmt.Sprint(member, " ", corrected, " ", torrentBytes))
					b.await(fmt.Sprintf("SELECT * FROM (%s) t WHERE id <= %d ORDER BY id", b.totals, member), strings.Join(totals, ", "))
					b.await("SELECT COUNT(*) FROM lanternhold_refused", "0")
					b.await(map[string]string{
						"gazelle":  "SELECT Snatched, (SELECT COUNT(*) FROM xbt_snatched), -Balance FROM torrents_leech_stats WHERE TorrentID = 1",
						"unit3d":   "SELECT (SELECT times_completed FROM torrents WHERE id = 1), COUNT(completed_at), SUM(actual_downloaded) FROM history",
						"nexusphp": "SELECT (SELECT times_completed FROM torrents WHERE id = 1), COUNT(completedat), SUM(downloaded) FROM snatched WHERE hit_and_run_id > 0",
					}[f.name], fmt.Sprint(member, member, int64(member)*torrentBytes))
				}
				if len(totals) < statementsMin {
					t.Errorf("only %d statements failed", len(totals))
				}
			})
		}
	})
}

// awaitTransfer waits until the feed has a member's snatch.
func (b *bridged) awaitTransfer(member int) {
	b.t.Helper()
	eventually(b.t, func() error {
		page, err := api.Feed.Call(b.t.Context(), b.api, &api.FeedRequest{})
		for _, transfer := range page.Transfers {
			if int(transfer.Member) == member && transfer.Snatched {
				return nil
			}
		}
		return errors.Join(err, errors.New("the feed lacks the snatch"))
	})
}

func TestASilentConnectionToTheDatabaseStopsNothingForLong(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]struct{ after, silenced string }{
		"a page's commit":      {"UPDATE lanternhold_cursors SET feed", "COMMIT"},
		"a page's write":       {"", "UPDATE lanternhold_cursors SET feed"},
		"a page's cursor":      {"", "SELECT COALESCE(peers"},
		"the reconciler's":     {"", "SELECT ID, info_hash"},
		"a connection's first": {"", "SET @site_zone"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, gazelleSite, 1)
			var armed atomic.Bool
			b.interceptStatements(func() func(string) statementFault {
				reached := statement.after == ""
				return func(text string) statementFault {
					reached = reached || strings.HasPrefix(text, statement.after)
					return statementFault{silences: reached && strings.HasPrefix(text, statement.silenced) && armed.Swap(false)}
				}
			})
			b.moveIn()
			b.download(1, 1, 0)
			armed.Store(true)
			eventually(t, func() error {
				if armed.Load() {
					return errors.New("the statement was not sent")
				}
				return nil
			})
			b.download(1, 1, 1000)
			b.await(b.totals, "1 0 1000")
			b.awaitPass()
		})
	}
}

func TestAStatementThatTheDatabaseWorksOnIsNotGivenUp(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	b.exec("CREATE TRIGGER slow AFTER UPDATE ON users_leech_stats FOR EACH ROW DO SLEEP(35)")
	b.moveIn()
	b.download(1, 1, 0)
	b.download(1, 1, 1000)
	b.await(b.totals, "1 0 1000")
}

func TestAHolderThatWritesNothingHandsOver(t *testing.T) {
	t.Parallel()
	b := newSmallSite(t, gazelleSite, 1)
	direct := b.dsn
	var broken atomic.Bool
	b.interceptStatements(func() func(string) statementFault {
		return func(statement string) statementFault {
			if broken.Load() && strings.HasPrefix(statement, "UPDATE lanternhold_cursors") {
				return statementFault{errorNumber: 1142, state: "42000"} // its account has lost a right
			}
			return statementFault{}
		}
	})
	b.moveIn()
	b.dsn = direct
	b.startStandby()
	broken.Store(true)
	b.download(1, 1, 0)
	b.download(1, 1, 1000)
	b.await(b.totals, "1 0 1000")
}
