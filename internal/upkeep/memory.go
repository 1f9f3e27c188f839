package upkeep

import (
	"encoding/json"
	"sync/atomic"
)

// Memory is one node's part. The zero value is that of a node which is alone, and knows only what a bridge tells it.
type Memory struct {
	// Ask puts the question to every node's Answer, and reports whether all have answered.
	Ask func(question []byte) (answers [][]byte, complete bool)
	// Describe fills in all but the bridge's note and the failures.
	Describe func(*Node)
	Steps    Steps

	note atomic.Pointer[BridgeNote]
}

// NoteBridge keeps a note in place of the last.
func (m *Memory) NoteBridge(note *BridgeNote) { m.note.Store(note) }

// Answer is this node's.
func (m *Memory) Answer() ([]byte, error) {
	own := Node{Bridge: m.note.Load(), Failures: m.Steps.Lasting()}
	if m.Describe != nil {
		m.Describe(&own)
	}
	return json.Marshal(own)
}

// AskAll gets every node's answer.
func (m *Memory) AskAll() (all Answers) {
	var answers [][]byte
	if m.Ask != nil {
		answers, all.Complete = m.Ask(nil)
	} else if own, err := m.Answer(); err == nil {
		answers, all.Complete = [][]byte{own}, true
	}
	for _, answer := range answers {
		var node Node
		if json.Unmarshal(answer, &node) != nil {
			all.Complete = false
			continue
		}
		all.Nodes = append(all.Nodes, node)
	}
	return all
}
