package endtoend_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/local"
	"github.com/lanternhold/lanternhold/internal/local/localtest"
	"github.com/lanternhold/lanternhold/internal/longtest"
)

var backupCount = flag.Int("backups", 4, "how many backups to take while nodes are killed")

const (
	runners = 6
	// recordsMax is the most peer records that a swarm keeps of one member.
	recordsMax = 4096
	// extraBackupsMax more are taken if none was whole. About three in four are.
	extraBackupsMax = 8
)

// runs is a load in which each member's peers start, upload a sum of their own, and stop,
// one after another. So a total says exactly which of them were counted.
type runs struct {
	load
	finished [runners + 1]atomic.Int64
}

// startRuns first plays headStart runs of two members, of which one sends seq.
func startRuns(s *site, headStart int) *runs {
	r := new(runs)
	var hashes []string
	for member := 1; member <= runners; member++ {
		hashes = append(hashes, id20(member))
	}
	s.register(runners, hashes...)
	run(s.t, "policy", "site", "--transfer-feed", "--api", s.Nodes[0].APIURL, "--token", s.Token)
	var playing errgroup.Group
	playing.SetLimit(64)
	for member := 1; member <= 2; member++ {
		for run := 1; run <= headStart; run++ {
			playing.Go(func() error { r.play(s, member, run); return nil })
		}
		r.finished[member].Store(int64(headStart))
	}
	must(s.t, playing.Wait())
	for member := 1; member <= runners; member++ {
		r.running.Go(func() {
			for run := int(r.finished[member].Load()) + 1; !r.stopping.Load() && s.t.Context().Err() == nil; run++ {
				r.play(s, member, run)
				r.finished[member].Add(1)
				time.Sleep(30 * time.Millisecond)
			}
		})
	}
	return r
}

func (l *load) play(s *site, member, run int) {
	p := peer{member: member, hash: id20(member), run: run, event: "started", seq: member % 2}
	l.send(s.t.Context(), s, p)
	p.uploaded, p.event, p.seq = int64(1000+run), "stopped", 2*p.seq
	l.send(s.t.Context(), s, p)
}

func (r *runs) progress() (finished [runners + 1]int) {
	for member := range finished {
		finished[member] = int(r.finished[member].Load())
	}
	return finished
}

func (r *runs) stop() {
	r.stopping.Store(true)
	r.running.Wait()
}

// requireExact restores a backup that must hold the runs up to held. It plays the later
// ones again, past any that it can hold, and then each must have been counted once.
func requireExact(t *testing.T, file string, held, atMost [runners + 1]int) *site {
	dir := filepath.Join(t.TempDir(), "restored")
	restoreAlone(t, file, dir)
	s := newSite(t, &localtest.Start(t, local.Options{Dir: dir}).Description)
	s.requireExact(held, atMost)
	return s
}

func (s *site) requireExact(held, atMost [runners + 1]int) {
	t := s.t
	var again sync.WaitGroup
	for member := 1; member <= runners; member++ {
		again.Go(func() {
			for run := held[member] + 1; run <= atMost[member]+2; run++ {
				new(load).play(s, member, run)
			}
		})
	}
	again.Wait()
	for member := 1; member <= runners; member++ {
		last := int64(atMost[member] + 2)
		s.awaitMember(member, func(m api.Member) bool { return m.Claimed == 1000*last+last*(last+1)/2 })
		listed, err := api.MemberTorrents.Call(t.Context(), s.api, &api.TorrentTotalsListing{MemberRef: api.MemberRef{ID: model.MemberID(member)}})
		if err != nil || len(listed.Torrents) != 1 || listed.Torrents[0].Claimed != 1000*last+last*(last+1)/2 {
			t.Errorf("member %d's totals by torrent are %+v, %v", member, listed, err)
		}
	}
}

// fetchBackup makes one attempt, and unlike the command does not verify what it gets.
func fetchBackup(s *site, node int, path string) error {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.Nodes[node].APIURL+"/v1/backup", nil)
	must(s.t, err)
	request.Header.Set("Authorization", "Bearer "+s.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %w", response.StatusCode, err)
	}
	must(s.t, os.WriteFile(path, body, 0o600))
	return nil
}

// Of four nodes each lacks some shards, so a backup also reads from the others.
// Two members begin at their limit of peer records, which the others reach in a long run.
func TestEachBackupUnderKillsFailsOrRestoresExactly(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := localtest.Start(t, local.Options{Cluster: quick, Nodes: 4})
	s := newSite(t, &local.Description{Token: cluster.Token, Nodes: slices.Clone(cluster.Nodes)})
	r, random, dir := startRuns(s, recordsMax), rand.New(rand.NewPCG(1, 1)), t.TempDir()
	defer r.stop()
	whole, i := 0, 0
	for ; i < *backupCount || whole == 0; i++ {
		if i == *backupCount+extraBackupsMax {
			t.Fatalf("none of %d backups was whole, so no restore was checked", i)
		}
		through, victim, file := random.IntN(4), random.IntN(4), filepath.Join(dir, fmt.Sprint(i))
		// A backup without a kill shows that the cluster serves again, and how long one takes.
		var began time.Time
		eventually(t, func() error { began = time.Now(); return fetchBackup(s, through, file) })
		killed := make(chan struct{})
		time.AfterFunc(time.Duration(random.Float64()*float64(time.Since(began))), func() {
			cluster.KillNode(victim)
			close(killed)
		})
		held := r.progress()
		err := fetchBackup(s, through, file)
		atMost := r.progress()
		<-killed
		must(t, cluster.StartNode(victim))
		if err == nil {
			whole++
			t.Run(fmt.Sprint(i), func(t *testing.T) { requireExact(t, file, held, atMost) })
		}
		must(t, os.Remove(file))
	}
	t.Logf("%d of %d backups were whole, and the others reported their failure", whole, i)
}

func TestOneSurvivingDiskIsSalvaged(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	lost := localtest.Start(t, local.Options{Cluster: quick})
	s := newSite(t, &local.Description{Token: lost.Token, Nodes: slices.Clone(lost.Nodes)})
	r := startRuns(s, 0)
	s.awaitMember(1, func(m api.Member) bool { return m.Verdicts > 0 })
	lost.KillNode(2) // from here on the first node has all that is acknowledged
	r.awaitProgress(t)
	held := r.progress()
	lost.KillNode(0)
	time.Sleep(100 * time.Millisecond)
	atMost := r.progress()
	lost.Stop()
	r.stopping.Store(true)

	file := filepath.Join(t.TempDir(), "salvaged.zip")
	if said := run(t, "salvage", "--config", filepath.Join(filepath.Dir(lost.Nodes[0].LogFile), "node.toml"), file); !strings.Contains(said, "acknowledged without them") {
		t.Errorf("it does not say what it may lack:\n%s", said)
	}
	s = requireExact(t, file, held, atMost)
	s.awaitMember(1, func(m api.Member) bool { return s.judged(m) == m.Claimed })
	s.replay()

	for _, newer := range []peer{{member: runners + 1, hash: id20(1)}, {member: 1, hash: id20(runners + 1)}} {
		if status, body := get(t.Context(), s.Nodes[0].AnnounceURL+newer.target()); status != http.StatusServiceUnavailable {
			t.Errorf("a restored cluster answers what it does not know with %d %q", status, body)
		}
	}
}
