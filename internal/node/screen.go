package node

import (
	"bytes"
	"errors"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// screener is the part of a cluster.Node that takes announces.
type screener interface {
	Admission(group fsm.Group) model.Admission
	Screen(group fsm.Group, query []byte, done func(reply []byte, err error))
	SubmitBy(group fsm.Group, command []byte, expiresAt time.Time, done func(reply []byte, err error))
}

// SubmitBy implements frontend.Cluster.
func (c settledCluster) SubmitBy(group fsm.Group, command []byte, expiresAt time.Time, done func([]byte, error)) {
	submitScreened(c.Node, group, command, expiresAt, done)
}

// submitScreened keeps out of the log the newcomers that a shard has no memory for. A query that fails decides nothing.
func submitScreened(to screener, group fsm.Group, command []byte, expiresAt time.Time, done func([]byte, error)) {
	var query []byte
	if to.Admission(group) != model.AdmitEveryone {
		query = torrent.ScreenFor(command)
	}
	if query == nil {
		to.SubmitBy(group, command, expiresAt, done)
		return
	}
	kept := bytes.Clone(command)
	to.Screen(group, query, func(reply []byte, err error) {
		if _, refusal := fsm.OpenReply(reply); err == nil && errors.Is(refusal, fsm.ErrNoMemory) {
			done(reply, nil)
			return
		}
		to.SubmitBy(group, kept, expiresAt, done)
	})
}
