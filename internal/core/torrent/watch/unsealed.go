package watch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// A report leaves an observation of each member that it names in every replica's memory, until its window is sealed.
// So each witness host has room for only so many. Past that its reports are put off, and never dropped: they wait
// in its spool, and meanwhile count as missing, which is held against no member.
const (
	// UnsealedMax is shared among the shards. It is about 110 MB, and holds the reports of 16 witnesses that name
	// 1,000 members in every one of them, for 20 windows.
	UnsealedMax = 1_000_000
	// unsealedMin is a shard's least share.
	unsealedMin = 16_384
	// UnsealedPerRecord is added for each record of the largest swarm that the host has reported on. A storm
	// draws all of its witnesses into one shard.
	UnsealedPerRecord = 8
	// commandObservationsMax is how far a command that has found room may pass it. A witness sends less in one.
	commandObservationsMax = 16_384
)

var errNoRoomForReports = fmt.Errorf("%w: this machine's reports fill their room until more windows are sealed", fsm.ErrUnavailable)

// holding is one host's unsealed observations in a swarm that had so many records.
type holding struct {
	host                  model.HostID
	observations, records int
}

func (h *holding) Code(c *codec.Coder) {
	codec.Uint(c, &h.host)
	codec.Int(c, &h.observations)
	codec.Int(c, &h.records)
}

// unsealed counts those observations, from feature level 7.
type unsealed struct {
	bySwarm map[model.InfoHash][]holding // each in order of host
	byHost  map[model.HostID]int         // follows from bySwarm
}

func unsealedOf(bySwarm map[model.InfoHash][]holding) unsealed {
	if len(bySwarm) == 0 {
		return unsealed{}
	}
	u := unsealed{bySwarm, map[model.HostID]int{}}
	for _, holdings := range bySwarm {
		for _, h := range holdings {
			u.byHost[h.host] += h.observations
		}
	}
	return u
}

func (u *unsealed) Code(c *codec.Coder) {
	codec.MapFunc(c, &u.bySwarm, model.InfoHash.Compare, func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, codec.Slice[holding])
	if c.Decoding() {
		*u = unsealedOf(u.bySwarm)
	}
}

func findHolding(holdings []holding, host model.HostID) (int, bool) {
	return slices.BinarySearchFunc(holdings, host, func(h holding, id model.HostID) int { return cmp.Compare(h.host, id) })
}

// drop forgets those of a swarm's holdings that a test selects.
func (u *unsealed) drop(hash model.InfoHash, selects func(model.HostID) bool) {
	left := slices.DeleteFunc(u.bySwarm[hash], func(h holding) bool {
		if !selects(h.host) {
			return false
		}
		if u.byHost[h.host] -= h.observations; u.byHost[h.host] == 0 {
			delete(u.byHost, h.host)
		}
		return true
	})
	if delete(u.bySwarm, hash); len(left) > 0 {
		u.bySwarm[hash] = left
	}
}

// largestSwarm returns the most records of any that a host has a holding in.
func (u *unsealed) largestSwarm(host model.HostID) (records int) {
	for _, holdings := range u.bySwarm {
		if i, found := findHolding(holdings, host); found {
			records = max(records, holdings[i].records)
		}
	}
	return records
}

func (s *Watch) countUnsealed(sw *swarms.Swarm, host model.HostID, observations int) {
	if !s.Policy.Follows(model.ReportQuotas) {
		return
	}
	u := &s.unsealed
	if u.bySwarm == nil {
		u.bySwarm, u.byHost = map[model.InfoHash][]holding{}, map[model.HostID]int{}
	}
	i, found := findHolding(u.bySwarm[sw.Hash], host)
	if !found {
		u.bySwarm[sw.Hash] = slices.Insert(u.bySwarm[sw.Hash], i, holding{host: host})
	}
	h := &u.bySwarm[sw.Hash][i]
	h.observations, h.records = h.observations+observations, max(h.records, sw.Len())
	u.byHost[host] += observations
}

// recountUnsealed follows the seal of one of a swarm's windows.
func (s *Watch) recountUnsealed(sw *swarms.Swarm) {
	s.unsealed.drop(sw.Hash, func(model.HostID) bool { return true })
	for host, observations := range sw.Buffer.UnsealedReports() {
		s.countUnsealed(sw, host, observations)
	}
}

// checkRoom refuses events among which is a report of a host that has filled its room and so much more. It notes that for staff.
func (s *Watch) checkRoom(events WitnessEvents, more int) error {
	i := slices.IndexFunc(events, func(e model.WitnessEvent) bool { return e.Report != nil })
	if i < 0 {
		return nil
	}
	host := events[i].Host // a request has one sender
	over := s.unsealed.byHost[host] - max(UnsealedMax/s.Layout.Modulus(), unsealedMin) - more
	if over < 0 || over < UnsealedPerRecord*s.unsealed.largestSwarm(host) {
		return nil
	}
	s.hosts.conductOf(s.Frame, host).refusedAtMs = s.Clock.NowMs
	return errNoRoomForReports
}

// shrinkRevoked frees what revoked hosts have left.
func (s *Watch) shrinkRevoked() {
	u := &s.unsealed
	if !slices.ContainsFunc(s.Policy.RevokedHosts, func(host model.HostID) bool { return u.byHost[host] > 0 }) {
		return
	}
	for _, hash := range slices.SortedFunc(maps.Keys(u.bySwarm), model.InfoHash.Compare) {
		if !slices.ContainsFunc(u.bySwarm[hash], func(h holding) bool { return s.Policy.Revokes(h.host) }) {
			continue
		}
		u.drop(hash, s.Policy.Revokes)
		if sw := s.swarms.Changing(hash); sw != nil && sw.Buffer != nil {
			sw.Buffer.ShrinkRevoked(&s.Clock, &s.Policy)
			s.swarms.Reschedule(sw)
		}
	}
}
