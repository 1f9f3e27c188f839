package faultsim

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/knownbug"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

// dump writes the names and contents of all below a path.
func (d *disk) dump(w *world, path string, to io.Writer) {
	_, _ = fmt.Fprintln(to, path)
	if names, err := d.List(path); err == nil {
		for _, name := range slices.Sorted(slices.Values(names)) {
			d.dump(w, d.PathJoin(path, name), to)
		}
		return
	}
	file, err := d.Open(path)
	w.must(err)
	_, err = io.Copy(to, file)
	w.must(err)
	w.must(file.Close())
}

type rebootOutcome struct {
	// disks is a hash of all that the nodes start from.
	disks       string
	served      bool
	onceVouched error
}

// rebootBesideASilentVoter starts all but the first node from copies of their disks. A bare
// majority, the silent node among it, may have acknowledged announces since those were made.
func rebootBesideASilentVoter(voters int, allReboot, wroteSince bool) (outcome rebootOutcome) {
	w := newWorld(rand.New(rand.NewPCG(0, 1)), shape{
		nodes: voters, replicas: roster.Replicas(voters), layout: fsm.Layout{TorrentShards: 1, MemberShards: 1}, snapshotAfterBytes: 32 << 10, deadAfter: time.Hour,
	}, Options{Promise: 1})
	outcome.onceVouched = w.direct(func(s *task) {
		s.require("the cluster has started", s.whole)
		var copies []*disk
		for i, n := range s.nodes[1:] {
			if copies = append(copies, n.disk.synced()); i < voters/2 && !allReboot {
				s.cutOff(n, true, true)
			} else if i < voters/2 || !wroteSince {
				n.halt()
			}
		}
		if wroteSince {
			s.livePeer()
		}
		s.sleep(time.Minute - s.now)
		bury(s.nodes[0])
		s.healNetwork()
		hash := sha256.New()
		for i, n := range s.nodes[1:] {
			if allReboot || i >= voters/2 {
				n.restoreCopy(copies[i], true)
			}
			n.disk.dump(s.world, dataPath, hash)
			n.start()
		}
		stream := s.offer(8*time.Second, s.members()...)
		outcome.disks, outcome.served = string(hash.Sum(nil)), stream.refused < len(stream.latencies)
		for _, n := range s.members() {
			vouch(s, n)
		}
		s.expectService(3 * time.Second)
	})
	return outcome
}

// The nodes have the same disks and clocks in both histories, and hear nobody else. To serve in the one is to lose writes in the other.
func TestNodesThatRebootBesideASilentVoterCannotKnowTheirDisksToBeCurrent(t *testing.T) {
	t.Parallel()
	for i, voters := range []int{roster.VotersMin, roster.VotersMax, roster.VotersMin, roster.VotersMax} {
		allReboot := i < 2 // or those that missed the writes were only cut off
		current, old := rebootBesideASilentVoter(voters, allReboot, false), rebootBesideASilentVoter(voters, allReboot, true)
		if current.disks == "" || current.disks != old.disks || old.served {
			t.Errorf("%d voters: the disks are alike: %t, and the old ones served: %t", voters, current.disks == old.disks, old.served)
		}
		if current.onceVouched != nil || old.onceVouched == nil || !strings.Contains(old.onceVouched.Error(), durability) {
			t.Errorf("%d voters: once they serve, the checks find %v with current disks, and %v with old ones", voters, current.onceVouched, old.onceVouched)
		}
	}
}

func TestKnownBugARebootBesideAMissingReplicaStopsTheShard(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{roster.VotersMin, roster.VotersMax} {
		served := rebootBesideASilentVoter(voters, false, false).served || rebootBesideASilentVoter(voters, true, false).served
		knownbug.ExpectUnsized(t, served, "%d of %d voters run with current disks", voters-1, voters)
	}
}

// The other tests of five replicas give the dead machine's place to an empty one, or let heal vouch.
func TestKnownBugAPowerCutBesideOneDeadMachineOfFiveNeedsAnOperator(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, cutPower := range map[string]func(*task){
		"after its death": func(s *task) { s.cutPowerBeside(func(n *node) { bury(n) }, false) },
		"just before it, when it alone holds a floor": func(s *task) { bury(s.cutPowerBesideALoneFloor()) },
	} {
		playZoned(t, 5, roster.VotersMax, 1, func(s *task) {
			cutPower(s)
			s.sleep(4 * time.Second)
			stream := s.offer(2*time.Second, s.members()...)
			knownbug.ExpectUnsized(t, stream.refused == 0, "%s: %d of %d announces are refused", name, stream.refused, len(stream.latencies))
			for _, n := range s.members() {
				vouch(s, n)
			}
			s.expectService(4 * time.Second)
		})
	}
}

// No follower runs here; see TestAMajorityOfOldDisksStaysDownBehindItsBackup.
func TestKnownBugAMajorityOfOldDisksGoesOnWithoutItsLastWrites(t *testing.T) {
	t.Parallel()
	err := returnWithTwoCopies(t, func(s *task) { s.livePeer() })
	knownbug.ExpectUnsized(t, err == nil, "%v", err)
}
