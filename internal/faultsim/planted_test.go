package faultsim

import (
	"encoding/json"
	"flag"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var planted = flag.Bool("planted", false, "rebuild the simulator with each planted bug, and require that it is caught")

// plantedSeeds is how many seeds a planted bug may survive.
const plantedSeeds = "300"

// plantedProcessors is each bug's share. All are hunted at once, and most fall to one of the first seeds.
const plantedProcessors = "4"

// bug is one edit of the product's source, made through the compiler's overlay
// so that the product holds no switch for it.
type bug struct {
	name, checker  string
	file, from, to string
}

// bugs must fall to the random faults of TestSeeds.
var bugs = []bug{
	{
		"an acknowledgement before the sync", durability, "cluster/replica/acknowledge.go",
		"h.afterSync(func() {\n\t\tr.synced.committed", "func(now func()) { now() }(func() {\n\t\tr.synced.committed",
	},
	{
		"a skipped duplicate check on announces", durability, "core/count/sequence/sequence.go",
		"if next.First <= tally.Seq {\n\t\t\treturn Result{}, false\n\t\t}\n\t\tif next.First == tally.Seq+1 {", "{",
	},
	{
		"a skipped duplicate check on deliveries", durability, "core/ledger/deliver.go",
		"batch.Seq != cursor.Seq+1", "batch.Seq > cursor.Seq+1",
	},
	{
		"a vote from an old disk", durability, "cluster/replica/replica.go",
		"slices.Contains(boot.Cleared, found.ID)", "slices.Contains(boot.Cleared, found.ID) || true",
	},
	{
		"a vote below the floor", durability, "cluster/replica/inquiry.go",
		"s.Floor = later(floor, s.Needed)", "s.Floor = position{}",
	},
	{
		"a vote for a replica in memory", durability, "cluster/replica/node_heartbeat.go",
		"!report.Lagging && !slices.Contains(behind, id) &&\n\t\t!h.nodeHeartbeatOf(id.Node()).info.DiskFull", "!slices.Contains(behind, id)",
	},
	{
		"an early finalization", finality, "core/window/buffer.go",
		"|| !b.reportsMissing(window, policy)", "|| true",
	},
	{
		"a missing report from before the window overlooked", finality, "core/window/missing.go",
		"sinceMs, claimsRead = b.claimedSinceMs(window), true", "claimsRead = true",
	},
	{
		"a witness that was given up owing nothing", finality, "core/window/gaps.go",
		"return s.closedAtMs", "return s.coveredToMs()",
	},
	{
		"a stamp from a bad clock", finality, "cluster/replica/serve.go",
		"putEntryHeader(lead.entry, h.config.Level, atMs)", "putEntryHeader(lead.entry, h.config.Level, h.now.UnixMs)",
	},
	{
		"findings accepted twice", replay, "core/torrent/sealing/finalize.go",
		"&s.History); accepted {", "&s.History); accepted || true {",
	},
	{
		"lost history that is not fetched again", replay, "cluster/archive/group.go",
		"g.gap.Store(mark)", "g.gap.Store(0)",
	},
	{
		"a local read", monotonic, "cluster/replica/read.go",
		"r.node.ReadIndex(nil)", "r.readsConfirmed(r.state.Commit)",
	},
	{
		"a request that waits for a majority for ever", refusal, "cluster/replica/route.go",
		"requestTimeout = 4 * time.Second", "requestTimeout = time.Hour",
	},
}

// zonedBugs need zones, five voters or splits. Each is listed under the test that must catch it.
var zonedBugs = map[string][]bug{
	"TestAChildWaitsForItsParentsDeliveries": {{
		"a child's findings ahead of its parent's usage", replay, "core/ledger/deliver.go",
		"s.cursors[id.Source] >= id.Seq", "true",
	}},
	"TestSplittingSeeds": {{
		"a parent that serves its child's torrents", durability, "core/torrent/announce.go",
		"s.frame.CheckOwner(a.InfoHash), ", "",
	}},
	"TestAnOldDiskDoesNotVoteInAChildThatItMakesAgain": {{
		"a child that is never in doubt", durability, "cluster/replica/child.go",
		"first.ID.spell() == h.spell", "true",
	}},
	"TestEveryProcessMayDieBeforeAChildIsSaved": {{
		"a child that is always in doubt", progress, "cluster/replica/child.go",
		"first.ID.spell() == h.spell", "false",
	}},
	"TestAnUnsavedChildLosesNothing": {{
		"a parent that lets go of its unsaved child", scenario, "cluster/replica/split.go",
		"!g.starting && !g.unsaved() && g.route.term > 0", "g.route.term > 0",
	}},
	"TestTightSeeds": {{
		"a mend that forgets released entries", durability, "cluster/wal/mend.go",
		"for final := false; !final; {", "g.forgetThrough(g.released())\n\t\tfor final := false; !final; {",
	}, {
		"lost entries that the Host is not told of", durability, "cluster/datadir/inspect.go",
		"host.EntriesLost(group, lostThrough[group])", "_ = group",
	}},
	"TestANodeThatLacksReleasedEntriesStandsInDuringASplit": {{
		"released entries that are not read back", progress, "cluster/replica/storage.go",
		"if l.stored.Index < l.base.Index {", "if false {",
	}},
	"TestStallingSeeds": {{
		"one answer from each voter without a fence", durability, "cluster/replica/inquiry.go",
		"without(members.voting(), q.answeredBefore...)", "[]ID{}",
	}},
	"TestAMoveAndAReturnLoseNothingWithFiveReplicas": {{
		"an earlier incarnation that is heard", durability, "cluster/replica/incarnation.go",
		"receiveIncarnations(heard Incarnations) {", "receiveIncarnations(heard Incarnations) { heard = nil",
	}},
	"TestZonedSeeds": {{
		"a placement that ignores zones", durability, "cluster/roster/zones.go",
		"return node.Zone", "return node.Addr",
	}},
	"TestAForgottenPromiseIsKept/acknowledgements": {{
		"a fence that deposes no leader", durability, "cluster/replica/inquiry.go",
		"q.fence = q.highestTerm() + 1", "q.fence = q.highestTerm()",
	}},
	"TestAForgottenPromiseIsKept/votes": {{
		"a leader's word beside a silent candidate", durability, "cluster/replica/recovery.go",
		"r.recovery.add(from, in, &g.members)", // only a leader's answer has a Match
		"r.recovery.add(from, in, &g.members); if in.Match.Index != 0 && trust == Recovering { r.recovery.mend(&r.state, &g.members); r.clear(clearedByPeers); return }",
	}},
	"TestAForgottenPromiseIsKept/late_votes": {{
		"a trial vote counted for the next term", durability, "cluster/replica/message.go",
		"m.GetReject() || m.GetTerm() > r.state.Term", "true",
	}},
	"TestAVoterThatIsKilledInMidVoteVotesOnce": {{
		"a vote that is sent before its sync", durability, "cluster/replica/ready.go",
		"r.host.afterSync(func() { r.send(response) })", "r.send(response)",
	}, {
		"a vote that a restart forgets", durability, "cluster/replica/replica.go",
		"r := h.newReplica(g, found)", "found.Vote = 0\n\tr := h.newReplica(g, found)",
	}},
	"TestAForgottenPromiseIsKept/commits": {{
		"a majority that includes the asker", durability, "cluster/replica/membership.go",
		"return passed > len(ids)/2", "return passed+1 > len(ids)/2",
	}},
	"TestTwoOldDisksOfFiveWaitForAVoterThatIsSilent": {{
		"no wait for the last voter", durability, "cluster/replica/inquiry.go",
		"len(members.Voters) >= roster.VotersMax &&", "false &&",
	}},
	"TestAMajorityOfOldDisksStaysDownBehindItsBackup": {{
		"no wait for a follower", durability, "cluster/replica/backup_positions.go",
		"backupWait = 10 * time.Second", "backupWait = 0 * time.Second",
	}},
	"TestAVouchForACopyIsRefusedSoAReturnLosesNothing": {{
		"a vouch for a disk that has moved", durability, "cluster/replica/recovery.go",
		"if h.surroundings.Moved {", "if false {",
	}},
	"TestOneRebootBesideOneDeadMachineOfFiveNeedsNoOperator": {{
		"a wait for every voter", scenario, "cluster/replica/recovery.go",
		"answerWait = 2 * time.Second", "answerWait = time.Hour",
	}},
	"TestAPartnerClearsNobodyOnceTheSuspendedVoterMayBeBack": {{
		"a suspension that is upheld after its end", durability, "cluster/replica/inquiry.go",
		"in != nil && in.Upheld == members.Suspension.position", "in != nil",
	}},
	"TestASuspendedVoterReturnsToAParentWhoseChildHasNoLeader": {{
		"a suspension that lasts until a child has a leader", progress, "cluster/replica/reconcile.go",
		"case r.maybeChangeSuspension():", "case !r.guardsChild() && r.maybeChangeSuspension():",
	}},
	"TestARebootBesideADeadNodeAndAnUnsavedChildNeedsNoOperator": {{
		"a child that passes for lost before it is inherited", scenario, "cluster/replica/node_heartbeat.go",
		"inherits, _ := h.inherits(g);", "inherits := false;",
	}},
	"TestASuspendedVoterThatIsBackCommitsNothingWithOnePartner": {{
		"a suspended voter that still counts", durability, "cluster/replica/suspension_steps.go",
		"return other == r.suspensions.inForce(&r.group.members).Voter", "return false",
	}},
	"TestAFloorSinksWhenItsOnlyHolderDies": {{
		"a floor that needs every voter to sink", scenario, "cluster/replica/recovery.go",
		"BelowFloor || !r.heardEnough()", "BelowFloor || !r.recovery.allAnswered(&r.group.members, r.state.ID)",
	}},
}

// Without -planted this only checks that each bug can still be planted.
func TestPlantedBugsAreCaught(t *testing.T) {
	hunts := maps.Clone(zonedBugs)
	hunts["TestSeeds"] = bugs
	for test, bugs := range hunts {
		for _, b := range bugs {
			t.Run(b.name, func(t *testing.T) {
				t.Parallel()
				if overlay := b.overlay(t); *planted {
					b.hunt(t, overlay, test)
				}
			})
		}
	}
}

func (b *bug) hunt(t *testing.T, overlay, test string) {
	t.Helper()
	run := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-cpu", plantedProcessors, ".",
		"-run", test+"$", "-seeds", plantedSeeds, "-promise", strconv.Itoa(slices.Index(promises, b.checker)+1))
	output, err := run.CombinedOutput()
	caught := regexp.MustCompile(`(seed \d+: )?` + regexp.QuoteMeta(b.checker) + `: at .*(\n.*-seed \d+)?`).Find(output)
	if err == nil || caught == nil {
		t.Fatalf("the checker of %s did not catch it:\n%s", b.checker, output)
	}
	t.Logf("%s", caught)
}

// overlay writes the edited file, and returns the path of the overlay that names it.
func (b *bug) overlay(t *testing.T) string {
	t.Helper()
	original, err := filepath.Abs(filepath.Join("..", b.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(original)
	if count := strings.Count(string(source), b.from); err != nil || count != 1 {
		t.Fatalf("%s holds %q %d times (error: %v); plant the bug anew", b.file, b.from, count, err)
	}
	return writeOverlay(t, map[string]string{original: strings.Replace(string(source), b.from, b.to, 1)})
}

// writeOverlay returns the path of an overlay that gives files other contents.
func writeOverlay(t *testing.T, contents map[string]string) string {
	t.Helper()
	write := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "edited.go")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	edited := map[string]string{}
	for original, content := range contents {
		edited[original] = write([]byte(content))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": edited})
	if err != nil {
		t.Fatal(err)
	}
	return write(overlay)
}
