package api

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// A node sends so many replies of each kind to followers at once, which bounds the memory that slow ones hold.
	followerRepliesMax = 4
	// followerStallMax ends a reply whose reader has not taken followerWriteBytes.
	followerStallMax   = time.Minute
	followerWriteBytes = 256 << 10
	// logPadEvery is well below the silence after which a follower turns to the next node.
	logPadEvery = time.Second
)

// Followed is the part of a cluster.Node that a continuous backup reads.
type Followed interface {
	Logs(request *cluster.LogRequest) (*cluster.Logs, error)
	HearBackup(request *cluster.LogRequest)
	TrustsDirectoryForLogs() bool
	State(group fsm.Group, packed io.Writer) (last fsm.Stamp, err error)
	HistoryBetween(group fsm.Group, after, through uint64, packed io.Writer) error
}

// Followers serves continuous backups.
type Followers struct {
	cluster     Followed
	logs, parts chan struct{}
	places      places
}

// NewFollowers returns the Followers of a node.
func NewFollowers(cluster Followed) *Followers {
	return &Followers{cluster: cluster, logs: make(chan struct{}, followerRepliesMax), parts: make(chan struct{}, followerRepliesMax)}
}

type logRequest struct {
	After  string `query:"after" required:"" help:"Where the follower is in each group's log."`
	Place  string `query:"place" help:"Its folder or bucket, for the metrics."`
	Epoch  string `query:"epoch" help:"The cluster's, as the log gave it. With it, disks that have gone back to older copies are found out."`
	Padded bool   `query:"padded" help:"Send empty records first, while entries are on their way from other nodes."`
}

// GroupRequest names a group of the cluster that a backup follows.
type GroupRequest struct {
	Epoch string `query:"epoch" required:"" help:"The cluster's, as the log gave it."`
	Group string `query:"group" required:"" help:"A group's name, such as torrent-3."`
}

type historyRequest struct {
	GroupRequest
	After   uint64 `query:"after"`
	Through uint64 `query:"through" required:""`
}

var (
	backupLog = operation("backup.log", "GET /v1/backup/log", ScopeBackup, "For backup --follow: the entries that each group has committed since.",
		func(c call, r *logRequest) (http.Handler, error) {
			var request cluster.LogRequest
			if encoded, err := base64.RawURLEncoding.DecodeString(r.After); err != nil || codec.Decode(encoded, &request) != nil {
				return nil, invalid("after", "is not a follower's position")
			}
			if epoch, err := strconv.ParseUint(r.Epoch, 16, 64); err == nil {
				// The token may have been removed since this node's copy. Its holder can keep a cluster down, but learns nothing.
				request.Epoch = epoch
				c.Followers.cluster.HearBackup(&request)
			}
			return c.whileLeased(c.streamed(c.Followers.logs, func(w io.Writer) error {
				c.Followers.places.note(r.Place, request.StoredMs, c.NowMs())
				padding := &logPadding{to: w, dueAt: time.Now().Add(logPadEvery)}
				if r.Padded {
					request.Arriving = padding.pad
				}
				logs, err := c.Followers.cluster.Logs(&request)
				if padding.end(); err != nil {
					return err
				}
				return disk.WriteRecord(w, codec.Encode(logs))
			})), nil
		}, offline, checksToken, replies(typeBinary))

	backupSnapshot = operation("backup.snapshot", "GET /v1/backup/snapshot", ScopeBackup, "For backup --follow: one group's state.",
		func(c call, r *GroupRequest) (http.Handler, error) {
			group, err := c.followedGroup(r)
			if err == nil && group == fsm.Directory { // so the audit log shows each base once
				c.act = newAct(c.who.Name, "backup.follow", "/v1/backup/snapshot", "")
				c.act.Routine = true
				err = c.note()
			}
			return c.streamedPart(func(w io.Writer) error {
				_, err := c.Followers.cluster.State(group, w)
				return err
			}, err)
		}, replies(typeBinary))

	backupHistory = operation("backup.history", "GET /v1/backup/history", ScopeBackup, "For backup --follow: the history that some of a group's entries wrote.",
		func(c call, r *historyRequest) (http.Handler, error) {
			group, err := c.followedGroup(&r.GroupRequest)
			return c.streamedPart(func(w io.Writer) error { return c.Followers.cluster.HistoryBetween(group, r.After, r.Through, w) }, err)
		}, replies(typeBinary))
)

// logPadding keeps a follower waiting for as long as its entries keep arriving. A node that is stuck stays silent.
type logPadding struct {
	mu    sync.Mutex
	to    io.Writer // nil once the reply may begin
	dueAt time.Time
	err   error
}

func (p *logPadding) pad() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.to != nil && p.err == nil && time.Now().After(p.dueAt) {
		p.dueAt = time.Now().Add(logPadEvery)
		_, p.err = p.to.Write(make([]byte, len(disk.Padding()))) // the lengths of empty records
	}
	return p.err
}

func (p *logPadding) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.to = nil
}

// whileLeased limits an offline route to the time for which the directory's copy is trusted. After that its token is checked with a quorum.
func (s *Service) whileLeased(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if token, _ := bearerOf(r); !s.Followers.cluster.TrustsDirectoryForLogs() {
			if _, err := s.Authenticate(token, false); err != nil {
				(&handler{Service: s}).fail(w, r, err)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Service) followedGroup(r *GroupRequest) (fsm.Group, error) {
	groups := s.Layout().Groups()
	i := slices.IndexFunc(groups, func(group fsm.Group) bool { return group.String() == r.Group && group != fsm.Roster })
	switch {
	case i < 0:
		return 0, invalid("group", "is neither the directory nor a shard")
	case r.Epoch != fmt.Sprintf("%x", s.Cluster.Epoch()):
		return 0, fsm.Refuse(fsm.Conflict, "this is not the cluster that the backup follows")
	}
	return groups[i], nil
}

func (s *Service) streamedPart(write func(io.Writer) error, refusal error) (http.Handler, error) {
	if refusal != nil {
		return nil, refusal
	}
	return s.streamed(s.Followers.parts, write), nil
}

// streamed replies with what write gives, if one of the places is free.
func (s *Service) streamed(places chan struct{}, write func(io.Writer) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &followerReply{w: w}
		err := fmt.Errorf("%w: this node is sending all that it can to backups", fsm.ErrUnavailable)
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
			err = write(body)
		default:
		}
		if err != nil && body.begun {
			panic(http.ErrAbortHandler) // how net/http breaks a reply off, so that it cannot look whole
		} else if err != nil {
			(&handler{Service: s}).fail(w, r, err)
		}
	})
}

// followerReply replaces the server's limit on a whole reply with one on each piece.
type followerReply struct {
	w     http.ResponseWriter
	begun bool
}

func (f *followerReply) Write(p []byte) (written int, _ error) {
	if !f.begun {
		f.begun = true
		f.w.Header().Set("Content-Type", typeBinary)
		f.w.Header().Set("Cache-Control", "no-store")
	}
	for piece := range slices.Chunk(p, followerWriteBytes) {
		if err := http.NewResponseController(f.w).SetWriteDeadline(time.Now().Add(followerStallMax)); err != nil && !errors.Is(err, http.ErrNotSupported) {
			return written, err
		}
		n, err := f.w.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, http.NewResponseController(f.w).Flush() // or padding would wait in a buffer
}
