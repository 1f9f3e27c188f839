package torrent

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// A field of a swarm moves with it. A new field of the shard or of a part is copied to both halves, which is wrong for anything that
// is kept by torrent or added up over the shards. So decide what a split does with it, do that in split.go, and list it here.
var fieldsAtASplit = map[string]string{
	"divided by torrent, in keepOwn": `
		sweepQueue table dormant pastStorms unsealed spentTokens waits deferred backedUpPercents judged tombstones`,
	"begun anew in the child, in divide": `
		group outbox leases history parentsAnnounces traffic reservations slotCensus`,
	"right in both halves as it is": `
		canaryFleet claimants extraSteps layout announces policy clock fragments hosts retired agents listBudgets
		lastUnlisting withdrawals imports fences movingInAtMs peerlessMove switchedAtMs undivided liveRequests overloads shortages endedDownloads`,
	"follows from the swarms, so indexSwarms empties and fills it": `
		watched trials spares downloads listedPeers canaryIndex`,
	"holds nothing of its own between two commands of level 4": `
		archive counters doubts packer scratch counting encoded passage earlier largePage splitReply keptHalf importing plainLists`,
}

func TestASplitAccountsForEveryField(t *testing.T) {
	listed := strings.Fields(strings.ToLower(strings.Join(slices.Collect(maps.Values(fieldsAtASplit)), " ")))
	var check func(owner reflect.Type)
	check = func(owner reflect.Type) {
		for field := range owner.Fields() {
			isPart := owner == reflect.TypeFor[Shard]() && strings.HasPrefix(field.Type.PkgPath(), owner.PkgPath()+"/")
			connection := field.Type.Kind() == reflect.Pointer && slices.Contains([]string{"Frame", "swarms", "teller", "watch", "outbox"}, field.Name)
			if isPart {
				check(field.Type)
			} else if !connection && !slices.Contains(listed, strings.ToLower(field.Name)) {
				t.Errorf("fieldsAtASplit does not say what a split does with %s.%s", owner.Name(), field.Name)
			}
		}
	}
	check(reflect.TypeFor[Shard]())
}
