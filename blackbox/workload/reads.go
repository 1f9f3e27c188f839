package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	// polledMembers are the busiest ones. They are few, so that reads of one member follow each other closely.
	polledMembers    = 16
	pollersPerNode   = 4
	pollPause        = 20 * time.Millisecond
	feedPause        = 200 * time.Millisecond
	readyPause       = 100 * time.Millisecond
	statementMembers = 4
	statementPause   = 500 * time.Millisecond
	// reread is how many known verdicts a poll asks for again, at most.
	reread = 20
)

// delayReply is part of every reply that has totals.
type delayReply struct {
	Delayed   bool
	ThroughMs int64 `json:"complete_through"`
}

// at takes the feature level that the cluster had before the request.
func (d delayReply) at(level int32) record.Delay {
	const statedFromLevel = 4
	return record.Delay{Stated: level >= statedFromLevel, Delayed: d.Delayed, Through: record.Time(time.UnixMilli(d.ThroughMs).UnixMicro())}
}

func (w *Workload) readTotals(node int, member int32, source record.Source) (record.Totals, record.Attempt) {
	var reply struct {
		record.Totals
		delayReply
	}
	level := w.level.Load()
	attempt := w.client.API(node, client.Call{Token: w.Token, Path: fmt.Sprint("/v1/members/", member), Reply: &reply})
	if attempt.Outcome == record.Served {
		w.reads.Add(record.Read{Span: attempt.Span, Totals: reply.Totals, Member: member, Node: attempt.Node, Source: source, Delay: reply.at(level)})
	}
	return reply.Totals, attempt
}

func (w *Workload) readVerdicts(node int, member int32, after int) ([]record.Verdict, record.Attempt) {
	var reply struct{ Verdicts []client.Verdict }
	path := fmt.Sprintf("/v1/members/%d/verdicts?after=%d", member, after)
	attempt := w.client.API(node, client.Call{Token: w.Token, Path: path, Reply: &reply})
	if attempt.Outcome != record.Served {
		return nil, attempt
	}
	page := record.Page{Span: attempt.Span, Member: member, Node: attempt.Node, After: after}
	for _, verdict := range reply.Verdicts {
		page.Verdicts = append(page.Verdicts, record.Verdict(verdict))
	}
	w.pages.Add(page)
	return page.Verdicts, attempt
}

// readStatement reads a member's credit entries, and then the totals that they must not exceed.
func (w *Workload) readStatement(member int32) {
	statement := record.Statement{Member: member}
	statement.From = record.Now()
	for after := int64(0); ; {
		var page struct {
			Entries []client.Entry
			Next    int64
		}
		path := fmt.Sprintf("/v1/members/%d/entries?after=%d", member, after)
		if _, ok := w.call(client.Call{Token: w.Token, Path: path, Reply: &page}); !ok {
			return
		}
		if len(page.Entries) == 0 {
			break
		}
		for _, entry := range page.Entries {
			statement.Credited += entry.Credited
			statement.Forfeited += entry.Forfeited
			if entry.Cause == "pardon" || entry.Cause == "ban" || entry.Cause == "ban_on_judgment" {
				statement.Decisions++
			}
			statement.Digests = append(statement.Digests, entry.Digest)
		}
		after = page.Next
	}
	statement.To = record.Now()
	w.statements.Add(statement)
	w.readTotals(w.anyNode(), member, record.Polled)
}

// pollMembers reads totals and the end of the history through every node, each with pollers of its own.
func (w *Workload) pollMembers(load context.Context) {
	var pollers sync.WaitGroup
	for i := range len(w.Nodes) * pollersPerNode {
		node, known := i%len(w.Nodes), map[int32]int{}
		pollers.Go(func() {
			every(load, pollPause, func() {
				member := 1 + rand.Int32N(polledMembers)
				w.readTotals(node, member, record.Polled)
				if verdicts, _ := w.readVerdicts(node, member, max(0, known[member]-rand.IntN(reread))); len(verdicts) > 0 {
					known[member] = verdicts[len(verdicts)-1].N
				}
			})
		})
	}
	pollers.Wait()
}

// feedReader is the site's consumer, which takes each page from any node.
type feedReader struct {
	*Workload
	cursor string
}

func (f *feedReader) catchUp() {
	for more := true; more; {
		var page struct {
			Members []struct {
				Member int32
				record.Totals
			}
			Next string
			More bool
			delayReply
		}
		path, level := "/v1/feed", f.level.Load()
		if f.cursor != "" {
			path += "?after=" + url.QueryEscape(f.cursor)
		}
		attempt, ok := f.call(client.Call{Token: f.Token, Path: path, Reply: &page})
		if !ok {
			return
		}
		for _, row := range page.Members {
			f.reads.Add(record.Read{
				Span: attempt.Span, Totals: row.Totals, Member: row.Member, Node: attempt.Node, Source: record.Feed, Delay: page.at(level),
			})
		}
		f.cursor, more = page.Next, page.More
	}
}
