package reprice

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Forecast returns by how much the standing repricings would correct each member's upload, if some held bytes of one shard were paid.
func (c *Cluster) Forecast(shard fsm.Group, paid ledger.Releasables) (map[model.MemberID]int64, error) {
	byMember, corrections := map[model.MemberID]map[model.InfoHash]int64{}, map[model.MemberID]int64{}
	var members ledger.MemberIDs
	for _, item := range paid {
		if byMember[item.Member] == nil {
			byMember[item.Member], members = map[model.InfoHash]int64{}, append(members, item.Member)
		}
		byMember[item.Member][item.InfoHash] += item.Bytes
	}
	if !new(c.Directory.Policy()).Follows(model.StaffSeeTheHolds) {
		return corrections, nil
	}
	orders, err := ledger.ListWithholdings.Call(c.Caller, shard, &members)
	for i := 0; i < len(orders) && err == nil; i++ {
		var job *repricing
		if job, err = c.resume(&orders[i].Repricing, newRecordedUploads(c)); err != nil {
			break
		}
		var changes []int64
		changes, err = fanout.Each(orders[i].Members, func(member model.MemberID) (int64, error) { return job.forecast(shard, member, byMember[member]) })
		for j, member := range orders[i].Members {
			corrections[member] += changes[j]
		}
	}
	return corrections, err
}

// forecast compares what is due now with what would be without the oldest so many bytes of each torrent's holds.
func (r *repricing) forecast(shard fsm.Group, member model.MemberID, paid map[model.InfoHash]int64) (int64, error) {
	holder, err := ledger.ReadHolder.Call(r.Caller, shard, &ledger.HolderRequest{Member: member, Period: r.around})
	if err != nil {
		return 0, err
	}
	rest, taken := slices.Clone(holder.Holds), map[model.InfoHash]int64{}
	for i := range rest {
		h := &rest[i]
		bytes := min(h.Bytes, paid[h.InfoHash]-taken[h.InfoHash])
		h.Worth, h.Bytes, taken[h.InfoHash] = model.Scale(h.Worth, h.Bytes-bytes, h.Bytes), h.Bytes-bytes, taken[h.InfoHash]+bytes
	}
	var due [2]int64
	for i, holds := range [...]ledger.Holds{holder.Holds, rest} {
		past, err := r.readHistory(&holder.Active)
		var sum ledger.Corrected
		if err == nil {
			err = r.correctNamed(&memberPlan{MemberCorrection: ledger.MemberCorrection{Member: member}}, past.claims, holds, &sum)
		}
		if err != nil {
			return 0, err
		}
		due[i] = sum.UploadAdded - sum.UploadRemoved
	}
	return due[1] - due[0], nil
}
