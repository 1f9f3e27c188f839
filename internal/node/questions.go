package node

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// topic is the first byte of a question that one node puts to all.
type topic byte

const (
	topicAnnounces topic = iota + 1
	topicFrontEnds
	topicCatchUp
	topicSilentProxy
	topicSenders
	topicTraffic
	topicUpkeep
	topicCertificate
)

func (n *node) asker(about topic) func(question []byte) (answers [][]byte, complete bool) {
	return func(question []byte) ([][]byte, bool) {
		return n.cluster.AskNodes(append([]byte{byte(about)}, question...))
	}
}

// answer may be called before n.cluster is set, but not once there is a hub.
func (n *node) answer(question []byte) ([]byte, error) {
	if len(question) == 0 {
		return nil, errors.New("the question is empty")
	}
	hub := n.peerPort.Hub()
	switch topic(question[0]) {
	case topicAnnounces:
		return n.announces.Answer(question[1:])
	case topicSenders:
		return n.announces.Find(question[1:])
	case topicTraffic:
		return n.traffic.Answer(time.Now().Unix(), question[1:])
	case topicFrontEnds:
		linked := api.FrontEndLinks{Hosts: map[string]string{}}
		if hub != nil {
			linked.Node, _ = n.cluster.Identity()
			for _, link := range hub.Links() {
				if linked.Hosts[link.Name] = link.Host; link.Expired {
					linked.Expired = append(linked.Expired, link.Name)
				}
			}
		}
		return json.Marshal(linked)
	case topicSilentProxy:
		if port := n.announcePort.Load(); port != nil {
			return nil, port.HearOfSilentProxy(question[1:])
		}
		return nil, nil
	case topicUpkeep:
		if memory := n.upkeep.memory.Load(); memory != nil {
			return memory.Answer()
		}
		return nil, errors.New("this node is starting")
	case topicCertificate:
		if n.keeper == nil {
			return nil, nil
		}
		return n.keeper.Answer(question[1:])
	case topicCatchUp:
		if hub == nil {
			return nil, nil // it will catch up before it takes a link
		}
		err := n.cluster.Barrier(fsm.Directory)
		if err == nil {
			n.token.presentOnce()
		}
		return nil, err
	}
	return nil, errors.New("the question's topic is unknown")
}
