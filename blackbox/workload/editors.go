package workload

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	editors   = 4
	editPause = 200 * time.Millisecond
	// editPatience is how long an editor waits for one node before it also tries another.
	editPatience = 500 * time.Millisecond
)

// editor is a site that alone changes one member. A name and a multiplier in one request are a write of several steps.
type editor struct {
	*Workload
	member int32
	want   record.Settings
	past   []client.Call
	// attempts may outlive the write that they belong to.
	attempts sync.WaitGroup
}

func (w *Workload) editMembers(load context.Context) {
	var all sync.WaitGroup
	for range editors {
		e := &editor{Workload: w, member: w.lastMember.Add(1)}
		all.Go(func() {
			defer e.attempts.Wait()
			if w.importLines(memberLine(nil, e.member)) {
				every(load, editPause, e.edit)
			}
		})
	}
	all.Wait()
}

// edit makes a new write, and then a late attempt at any earlier one.
func (e *editor) edit() {
	e.want = record.Settings{Name: cryptorand.Text(), DownPercent: 1 + rand.IntN(99)}
	if rand.IntN(3) == 0 {
		e.want.Name = ""
	}
	fields := fmt.Sprintf(`"name":%q,"down_percent":%d`, e.want.Name, e.want.DownPercent)
	call := client.Call{Token: e.Token, Key: cryptorand.Text(), Method: http.MethodPatch, Path: e.path(), Body: fmt.Appendf(nil, "{%s}", fields)}
	if e.want.Name != "" && rand.IntN(2) == 0 {
		call.Method, call.Path = http.MethodPost, "/v1/import"
		call.Body = fmt.Appendf(nil, `{"type":"member","id":%d,"passkey":%q,%s}`+"\n", e.member, client.Passkey(e.member), fields)
	}
	e.past = append(e.past, call)
	e.writeAndRead("new", call)
	e.writeAndRead("late", e.past[rand.IntN(len(e.past))])
}

func (e *editor) path() string { return fmt.Sprint("/v1/members/", e.member) }

func (e *editor) writeAndRead(kind string, call client.Call) {
	if !e.write(call) {
		return
	}
	seen := record.Edit{Member: e.member, After: fmt.Sprintf("%s %s %s %s", kind, call.Method, call.Path, call.Body), Want: e.want}
	if attempt, ok := e.call(client.Call{Token: e.Token, Path: e.path(), Reply: &seen.Got}); ok {
		seen.At = attempt.To
		e.edits.Add(seen)
	}
}

// write leaves its earlier attempts open, as a proxy would, so that one on a paused node runs after later writes.
func (e *editor) write(call client.Call) bool {
	waiting, answered := context.WithCancel(e.ctx)
	defer answered()
	for more := true; more; more = sleep(waiting, editPatience) {
		e.attempts.Go(func() {
			// A wrong answer fails the run by itself, and no retry mends it.
			if outcome := e.client.API(e.anyNode(), call).Outcome; outcome == record.Served || outcome == record.Wrong {
				answered()
			}
		})
	}
	return e.ctx.Err() == nil
}
