package cluster

import (
	"errors"
	"io"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/cluster/transfer"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// answerWaitMax is how long AskNodes waits for a node that seems to be up.
	answerWaitMax  = 3 * time.Second
	answerBytesMax = 1 << 20
)

// AskNodes puts a question to every node's Config.Answer, this one's too, and reports whether all have
// answered. Nodes below feature level 4 know no questions.
func (n *Node) AskNodes(question []byte) (answers [][]byte, complete bool) {
	status, err := n.Status()
	if err != nil {
		return nil, false
	}
	type result struct {
		answer []byte
		err    error
	}
	e, results, asked := n.engine.Load(), make(chan result, len(status.Nodes)), 0
	for _, node := range status.Nodes {
		if node.Reachable || node.ID == status.Self {
			asked++
			go func() {
				answer, err := e.askNode(node.ID, question)
				results <- result{answer, err}
			}()
		}
	}
	late := time.After(answerWaitMax)
	for range asked {
		select {
		case next := <-results:
			if next.err == nil {
				answers = append(answers, next.answer)
			}
		case <-late:
			return answers, false
		}
	}
	return answers, len(answers) == len(status.Nodes)
}

func (e *engine) askNode(node roster.NodeID, question []byte) (answer []byte, err error) {
	if node == e.node.self.ID {
		return e.answer(question)
	}
	err = e.transferWith(node, transfer.Request{Purpose: transfer.Question, Group: fsm.Directory, Note: question}, func(conn *transfer.Conn) (err error) {
		answer, err = io.ReadAll(io.LimitReader(conn, answerBytesMax))
		return err
	})
	return answer, err
}

func (e *engine) answer(question []byte) ([]byte, error) {
	if e.node.config.Answer == nil {
		return nil, errors.New("this node answers no questions")
	}
	return e.node.config.Answer(question)
}

// writeAnswer answers another node's askNode.
func (e *engine) writeAnswer(question []byte, w io.Writer) error {
	answer, err := e.answer(question)
	if err == nil {
		_, err = w.Write(answer)
	}
	return err
}
