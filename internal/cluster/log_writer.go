package cluster

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

type logWrite struct {
	records []replica.Record
	done    func()
}

// logWriter implements replica.Log. All that queues during one sync shares the next.
type logWriter struct {
	*queue[logWrite]
	engine *engine
}

func startLogWriter(e *engine) logWriter {
	var records []replica.Record
	failed := false
	return logWriter{startQueue(e, func(writes []logWrite) {
		if failed {
			return // Nothing may follow a write that was lost.
		}
		callbacks := make([]func(), len(writes))
		for i, write := range writes {
			records, callbacks[i] = append(records, write.records...), write.done
		}
		began := time.Now()
		if err := e.store.Append(records); err != nil {
			failed, records = true, nil
			e.writeFailed(fmt.Errorf("raft log: %w", err))
			return
		}
		e.node.metrics.syncSeconds.Observe(time.Since(began).Seconds())
		e.node.metrics.logBytes.Set(float64(e.store.LogBytes()))
		clear(records)
		records = records[:0]
		e.inbox.post(func() {
			for _, done := range callbacks {
				done()
			}
		}, false)
	}), e}
}

func (w logWriter) Append(records []replica.Record, done func()) { w.push(logWrite{records, done}) }

func (w logWriter) Read(group fsm.Group, from uint64, bytesMax int, done func([]*raftpb.Entry, error)) {
	e := w.engine
	e.tasks.Go(func() {
		entries, err := e.store.ReadLog(group, from, bytesMax)
		e.inbox.enqueue(func() { done(entries, err) })
	})
}
