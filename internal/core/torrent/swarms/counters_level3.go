package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/frozen/count"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
)

// Read decodes p's record, which must then stay as it is.
func (k *counters) Read(p *Peer, r *count.Record) { k.decode(p, k.arena.Get(p.counted), r) }

func (k *counters) decode(p *Peer, bytes []byte, r *count.Record) {
	r.Decode(bytes)
	if p.counted.Long() {
		r.UseIndex(k.indexes[p.counted])
	}
}

// Edit decodes p's record for a change that ends with write. Only one may be under way.
func (k *counters) Edit(p *Peer, r *count.Record) {
	const capacityBytes = 2 * arena.SlotBytesMax
	bytes := k.arena.Get(p.counted)
	if len(bytes) < arena.SlotBytesMax {
		if k.spare == nil {
			k.spare = make([]byte, 0, capacityBytes)
		}
		bytes = append(k.spare, bytes...)
	}
	k.decode(p, bytes, r)
}

func (k *counters) Write(p *Peer, r *count.Record) { k.Set(p, r.Encode()) }

// Begin gives p the record of a peer whose first announce is a.
func (k *counters) Begin(p *Peer, a *model.Announce, nowMs int64, policy *model.Policy) {
	if k.V1 != nil {
		k.V1.begin(p, a, nowMs)
		return
	}
	var r count.Record
	k.Edit(p, &r)
	r.Begin(a, nowMs, policy)
	k.Write(p, &r)
}

// Summary returns where p's counters stand.
func (k *counters) Summary(p *Peer) count.Summary {
	if k.V1 != nil {
		return k.V1.summary(p)
	}
	var r count.Record
	k.Read(p, &r)
	return r.Summary()
}

// Set stores the bytes of p's record, which is new or has only been edited.
func (k *counters) Set(p *Peer, bytes []byte) {
	was := p.counted
	k.writes++
	k.arena.Set(&p.counted, bytes)
	if was != p.counted && was.Long() {
		delete(k.indexes, was)
	}
	if was != p.counted && p.counted.Long() {
		k.indexes[p.counted] = count.NewIndex(model.Mix(k.writes))
	}
}

func (k *counters) reading(p *Peer) account.Reading {
	summary := k.Summary(p)
	uploaded, downloaded := summary.Marks()
	return account.Reading{Latest: proof.Reading{Uploaded: uploaded, Downloaded: downloaded, Left: summary.Left(), ChangedAtMs: summary.ChangedAtMs()}}
}

// Expire forgets what p's record remembers from before the horizon.
func (k *countersV1) Expire(p *Peer, horizonMs int64) { k.memory.Expire(k.at(p), horizonMs) }

// ConvertRecords has convert give each peer an account in place of its count.Record. The swarms must be released.
func (s *Store) ConvertRecords(convert func(sw *Swarm, p *Peer, record []byte)) {
	old := s.Counters
	s.Counters = newCounters(&s.Policy)
	var handles []arena.Handle
	for sw := range s.Unpacked() {
		handles = handles[:0]
		for i := range sw.peers {
			p := &sw.peers[i]
			if p.Role == RoleAlias { // it goes on as a record of its own
				p.counted, p.Passkeys = handles[p.Position], sw.peers[p.Position].Passkeys
				p.Role, p.Flags, p.Position = RoleGone, sw.peers[p.Position].Flags&FlagSnatched, 0
			}
			handles, p.counted = append(handles, p.counted), 0
			convert(sw, p, old.arena.Get(handles[i]))
		}
		sw.Held, sw.contacts = nil, nil
	}
}
