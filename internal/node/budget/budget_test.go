package budget

import (
	"testing"
	"testing/fstest"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const mib = 1 << 20

func files(namesAndTexts ...string) fstest.MapFS {
	root := fstest.MapFS{}
	for i := 0; i < len(namesAndTexts); i += 2 {
		root[namesAndTexts[i]] = &fstest.MapFile{Data: []byte(namesAndTexts[i+1] + "\n")}
	}
	return root
}

func TestTheBudgetIsTheLeastOfTheSettingTheCgroupsAndTheMachine(t *testing.T) {
	const machine = "MemTotal:       1000 kB\nMemFree: 5 kB"
	for name, test := range map[string]struct {
		root             fstest.MapFS
		configured, want uint64
	}{
		"nothing is known": {files(), 0, None},
		"only a setting":   {files(), 77, 77},
		"the machine":      {files("proc/meminfo", machine, "proc/self/cgroup", "0::/"), 1 << 30, 921_600},
		"a parent in version 2": {files("proc/meminfo", machine, "proc/self/cgroup", "0::/a/b",
			"sys/fs/cgroup/a/b/memory.max", "max", "sys/fs/cgroup/a/memory.max", "1000", "sys/fs/cgroup/c/memory.max", "10"), 0, 900},
		"a throttle": {files("proc/self/cgroup", "0::/", "sys/fs/cgroup/memory.max", "1000", "sys/fs/cgroup/memory.high", "500"), 800, 450},
		"a container in version 1": {files("proc/self/cgroup", "5:cpu:/x\n4:memory:/docker/1\n0::/",
			"sys/fs/cgroup/memory/memory.limit_in_bytes", "2000"), 0, 1800},
		"no limit in version 1": {files("proc/self/cgroup", "4:memory:/", "sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712"), 0, None},
	} {
		if got := Find(test.root, test.configured); got != test.want {
			t.Errorf("%s: %d, want %d", name, got, test.want)
		}
	}
}

func TestChildrenOfEveryThreadAreCounted(t *testing.T) {
	root := files("proc/self/task/1/children", "7 8 ", "proc/self/task/2/children", "9 ",
		"proc/7/status", "VmRSS: 90 kB\nRssAnon:\t 3 kB", "proc/9/status", "RssAnon: 4 kB")
	if got := childrensBytes(root); got != 7<<10 {
		t.Errorf("%d bytes", got)
	}
}

func TestAdmissionNarrowsAtOnceAndWidensOnlyWellBelow(t *testing.T) {
	const everyone, members, peers = model.AdmitEveryone, model.AdmitKnownMembers, model.AdmitKnownPeers
	present := everyone
	for _, step := range []struct {
		percent uint64
		want    model.Admission
	}{{69, everyone}, {70, members}, {66, members}, {79, members}, {80, peers}, {76, peers}, {75, members}, {65, everyone}, {300, peers}, {10, everyone}} {
		u := usage{live: step.percent - 5, overhead: 2, foreign: 3, objects: 1000, free: 1000}
		if present = u.admission(100, present); present != step.want {
			t.Fatalf("at %d%% it admits %v", step.percent, present)
		}
	}
}

func TestGarbageFitsTheBudgetAndIsNeverForbidden(t *testing.T) {
	const budget = 1000 * mib
	for live := uint64(10 * mib); live < 2*budget; live += 10 * mib {
		u := usage{live: live, overhead: 20 * mib, foreign: 50 * mib}
		onBeat, between := u.garbageAllowed(budget, true), u.garbageAllowed(budget, false)
		if onBeat > between || onBeat < live/40 || u.runtimeLimit(budget) < u.live+u.overhead+2*between {
			t.Errorf("%d MiB live: %d bytes of garbage on the beat, %d between, and a limit of %d", live/mib, onBeat, between, u.runtimeLimit(budget))
		}
		if u.needed() < budget*9/10 && u.runtimeLimit(budget)+u.foreign > budget {
			t.Errorf("%d MiB live: the runtime may hold %d MiB", live/mib, u.runtimeLimit(budget)/mib)
		}
	}
}

func TestFreeHeapGoesBackOnlyIfMostOfItWouldStayAway(t *testing.T) {
	for name, test := range map[string]struct {
		live, objects, free, garbage uint64
		want                         bool
	}{
		"the largest site after a burst of windows": {3900, 3950, 1650, 1300, false},
		"the same, just before a collection":        {3900, 5150, 450, 1300, false},
		"the largest site after a restore":          {3200, 3250, 3000, 1066, true},
		"a small node after an import":              {100, 120, 400, 112, true},
		"a small node at rest":                      {100, 120, 150, 112, false},
		"a tight budget, and little to gain":        {400, 405, 80, 25, false},
	} {
		u := usage{live: test.live * mib, objects: test.objects * mib, free: test.free * mib}
		if got := u.hasSurplus(test.garbage * mib); got != test.want {
			t.Errorf("%s: a surplus is %v", name, got)
		}
	}
}
